# Varied rounds expected a promotion that Patroni refuses

**Found in** campaigns under Patroni (by a model).

**Symptom.** Strict Patroni with `ttl: 6` ended 4 of 4 varied `flapping-link` rounds as `no_failover`, which rules out "yes".

**Cause.** A flap may reset the standbys' connections. Patroni then has no synchronous standby, and rightly promotes none. For the
same reason, a variant of `replica-disconnect` could pause a new primary that did not exist.

**Fix.** A preset that can draw such a reset accepts a recovery wherever `replica-disconnect` does. Under another tool than the
built-in manager, that variant pauses the successors. The same trial then had three clean recoveries. In the fourth round, a second
reset found no connection, so these tools also get 0.3 to 0.5 detection timeouts after a disturbance, instead of 0.15 to 0.4.

**Rejected.** Shortening the flaps, so that the leader never demotes itself, weakens the fault.

**Cost.** Recoveries count toward that fault's bound under Patroni.

**Tests.** `StackTest.patroniNeedNotPromoteIfARoundMayLeaveNoCandidate` and `RoundDrawTest`.
