# A capture ignored a log receiver that streamed from a standby

**Found by** an independent tester (a model) of the real servers.

**Symptom.** After that standby's promotion, the receiver alone confirmed commits, and the second failover lost one. The answer was `yes`.

**Cause.** Only the primary's senders and slots were read.

**Fix.** Those of every node count, as do the semi-sync clients of every MySQL node.

**Cost.** None.

**Test.** The PostgreSQL adapter's `CapturedFactsTest.wildcardSelectsTheReceiversAndSlotsOfEveryNode`. For MySQL, `semiSyncClientOfAReplicaConfirmsCommits`.
