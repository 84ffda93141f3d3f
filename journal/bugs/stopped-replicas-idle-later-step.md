# Needless `insufficient_acks` after a hook stopped the replicas

**Found by** a review of the code (a model), and reproduced on PostgreSQL, MariaDB and Redis.

**Symptom.** One hook paused both replicas of a semi-sync primary, and another killed the primary 4 s later. All three trials were `insufficient_acks`.

**Cause.** A later step [needs an ack](idle-primary-at-later-step.md) in its last 500 ms, unless lossmeter's own steps cut the replicas off.

**Fix.** If commits wait without any confirmation until the step's effect, its window ends where that wait began, and needs an ack there.
All three trials are now `zero_loss`. The rules and stored results are unchanged.

A first version used the samples of `ExternalEffectWatch`. Those wait 1 s for a paused node's status, so all three trials stayed inconclusive.

**Cost.** One more query per sample without acks, in a fault with an external step and several injections.

**Test.** Two cases of `ExternalWindowTest.commitThatWaitsForStoppedReplicasShowsLoadAtALaterStep` failed without the fix.
