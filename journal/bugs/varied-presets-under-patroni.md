# Varied rounds expected a promotion that Patroni refuses

**Found in** campaigns under Patroni (by a model).

**Symptom.** Strict Patroni with `ttl: 6` ended 4 of 4 varied `flapping-link` rounds as `no_failover`, which rules out "yes".

**Cause.** A flap may reset the standbys' connections. Patroni then has no synchronous standby, and rightly promotes none. For the
same reason, a variant of `replica-disconnect` could pause a new primary that did not exist.

**Fix.** A preset that can draw such a reset accepts a recovery wherever `replica-disconnect` does. Under another tool than the
built-in manager, that variant pauses the successors. The same trial then had three clean recoveries. In the fourth round, a second
reset found no connection, so these tools also get 0.3 to 0.5 detection timeouts after a disturbance, instead of 0.15 to 0.4.

**Flaps still missed.** A developer (a model) got `fault_missed` in 3 of 12 rounds, two of them with the plain preset. The second
flap found idle links, because the leader had demoted itself or the standbys had not yet retried their connection, which they do every 5 s.
On PostgreSQL under another tool, each flap is now followed by a further 5 s and half a detection timeout. None of 20 rounds then
missed its fault. `StackTest.patronisStandbysCanReconnectBetweenFlaps` failed without that. With `ttl: 30`, it costs 20 s per flap.

**Rejected.** Shortening the flaps, so that the leader never demotes itself, weakens the fault.

**Cost.** Recoveries count toward that fault's bound under Patroni.

**Tests.** `StackTest.patroniNeedNotPromoteIfARoundMayLeaveNoCandidate` and `RoundDrawTest`.
