# A MariaDB loss after a cancel had "Cause: unknown"

**Found by** an independent tester (a model) of the connectors, who suspected a wrong count.

**Symptom.** With the example `my.cnf`, 16 clients and `load.timeout=15s`, round 2 of `pause` with seed 67691014129298 lost 16 writes in 1 of 3 runs.
No client that had cancelled received an ack.

**The count was right.** On MariaDB 10.11.19, all 16 writes were in one commit group of the old primary's binary log, and none was in the successor's.
That group's first 14 commits had timed out. Without lossmeter, six `mariadb` clients committed while both replicas were stopped.
The third `KILL QUERY` hit a group's leader, and four clients got success.

**Cause.** The diagnosis required one ack after a cancel for each lost write. Under `AFTER_SYNC`, only a group's leader waits, and its cancel acknowledges every member.

**Fix.** The adapter records that behavior. If nothing else explains a failover's loss, the cause is `cancelled_commit`, provided that clients cancel and that
one got an ack after its cancel, or acks resumed after a gap of `load.timeout` without replicas. The case then lost 16 writes with that cause.

**Cost.** This cause is inferred by elimination. Older recordings keep "unknown".

**Test.** Two cases of `DiagnosisTest.attributesACommitGroupToItsCancelledLeader` failed without the fix.
