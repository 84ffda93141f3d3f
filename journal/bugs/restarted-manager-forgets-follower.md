# A restarted manager forgot a replica that confirmed writes

**Found by** an independent tester (a model) of the clients' record.

**Symptom.** Safe semi-sync with five nodes lost 497 and 445 acks. The manager repointed a node and restarted, and never saw that node
again. The restore added the node to the replica set, it alone confirmed writes, and the next election went ahead without it.

**Cause.** An election waits for every node that may follow the primary, but the manager kept that set only in memory.

**Fix.** If a manager did not promote the primary itself, it assumes that every node follows it. A scripted repeat lost 606 acks without
the fix and none with it.

**Cost.** Until its own first promotion, a manager waits for a node that is down, even if that node never followed the primary.

**Tests.** `PromotionTest.waitsForNodeOutsideReplicaSetThatAnyManagerMayHaveRepointed` failed without the fix. It replaces a test that
expected the unsafe promotion. `doesNotWaitForNodeThatHasBeenDownSinceItsOwnPromotion` keeps that test's check of availability.
