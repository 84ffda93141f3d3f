# Dead nodes did not return to a primary that could not commit

**Found in** campaigns of a development build under Patroni (by a model).

**Symptom.** The promoted node's only running standby had diverged, and Patroni did not rewind it. No write was acknowledged, so a
safe round was `no_failover`.

**Cause.** A fault that accepts a recovery restarted its dead nodes only if there was no primary.

**Fix.** Under Patroni, they also return if the settled primary acknowledges nothing within `failover.deadline`, or once the
clients have reconnected if no other node answers.

The first version did so under every other tool than the built-in manager. An independent tester (a model) showed that a Redis primary
then restarts writable, and loses about 700 writes before Sentinel demotes it.

**Test.** `NodeReturnTest.nodesReturnToABlockedPrimaryOnlyAsReplicas`. The divergence was not provoked again on real servers.
