# Redis nodes with different appendfsync failed set-up

Found by an independent tester (a model) of the server files.

**Symptom.** With `always` on two nodes and `everysec` on the third, every trial was invalid.

**Cause.** The weakest node decided `ack_point: receive`, and set-up then rejected each stronger node.

**Fix.** Set-up rejects `receive` only if every node syncs. **Cost.** None.

**Test.** `RedisReplicationTest.shouldAttachOnlyToServersThatMatchTheSettings`, which failed without the fix.
