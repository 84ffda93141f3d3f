# Dead nodes did not return to a primary that could not commit

**Found in** campaigns of a development build under Patroni (by a model).

**Symptom.** The promoted node's only running standby had diverged, and Patroni did not rewind it. No write was acknowledged, so a
safe round was `no_failover`.

**Cause.** A fault that accepts a recovery restarted its dead nodes only if there was no primary.

**Fix.** Under another tool than the built-in manager, they also return if the settled primary acknowledges nothing within
`failover.deadline`.

**Test.** `NodeReturnTest.nodesReturnToAnotherToolsPrimaryOnlyIfItAcknowledgesNothing`. The divergence was not provoked again on real servers.
