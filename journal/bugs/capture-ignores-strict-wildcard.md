# A capture overlooked a log receiver under strict Patroni

**Found by** an independent tester (a model) of the real servers.

**Symptom.** With both standbys dead, `pg_receivewal` confirmed the leader's commits. The capture had said that it confirms none.

**Cause.** Strict mode sets `synchronous_standby_names` to `*` when it has no standby, but the capturer assumed that only members are selected.

**Fix.** Under strict mode, every outside sender and inactive slot can confirm. Files that mention a receiver need `standby_names` for a `yes`.

**Cost.** A strict cluster with a streaming backup or a logical subscriber is refused.

**Test.** The PostgreSQL adapter's `CapturedFactsTest.wildcardSelectsTheReceiversAndSlotsOfEveryNode`.
