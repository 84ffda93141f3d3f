# lossmeter repaired a semi-sync source flag that loses writes

**Found by** a reading of the journal (by a model).

**Symptom.** A file sets `rpl_semi_sync_source_enabled` on every node. A replica's applier then waits for a replica of its own,
times out, and leaves the node async, so that it acknowledges writes alone after its promotion. The trial said `zero_loss`.

**Cause.** The built-in manager cleared the flag on replicas, and set it afresh at a promotion.

**Fix.** The flag is still suspended on replicas, so no trial waits out a timeout. A promotion now restores the fallback too, if
the node has applied a transaction since it became a replica: it commits an empty transaction with a timeout of 1 ms.
`isolated-successor.yaml` then lost 228 writes on MySQL 9.6 and 226 on MariaDB 10.11, in one run each. With the new
`failover.toggle_semi_sync`, which states that the user's tool clears the flag, both were `zero_loss`.

| Rejected | Why |
|---|---|
| Leave the flag on replicas | Each restore waits out the timeout, so files with one of minutes cannot run |
| Refuse a timeout that never expires | That is the usual lossless file. Its replicas apply nothing unless a tool clears the flag, so every working cluster has such a tool |

**Cost.** A user whose tool clears the flag, with a timeout under a day, must say so.

**Limit.** The applier's one wait is not reproduced, so a promotion can be faster than the user's.

**Tests.** `MysqlRoleTest`, `MysqlFileTrialTest.fileThatIsUnsafeInAnotherRoleLosesWrites`.
