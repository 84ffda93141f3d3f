# A false loss while a promoted MariaDB node's applier still ran

**Found by** an independent tester (a model) of the MySQL adapter.

**Symptom.** A hook promoted a replica whose applier waited for a table lock. About 200 writes were reported lost, with equal
bounds. Seconds later the node held all of them.

**Cause.** The read compared the received sequence numbers with the highest logged ones. In one GTID domain, the new primary's
own commits passed the backlog's numbers, so the backlog looked empty.

**Fix.** The applier is idle only if `gtid_slave_pos` holds the last received GTIDs themselves, or if it waits at the
receiver's file position.

The first version read the column `Gtid_Slave_Pos`, which also includes the node's own commits. A former primary whose relay log
ended inside a transaction then never looked idle, and a failback timed out. `FaultTimingTest` found that. It also trusted
equal file positions, which a `CHANGE MASTER` that keeps the relay log produces despite a backlog. `MysqlReplicationTest` found that.

**Tests.** `AttachedSetupTest.readWaitsForTheApplierOfAPromotedNode`,
`MysqlRoundsTest.divergedReplicaIsIdleIfItsRelayLogEndsInsideATransaction`.

Three failures of `FaultTimingTest.failbackCountsTheLossOfTheFirstFailover`, with `database-2` as the new primary, predate that
correction. With it, nine trials of the unchanged case met its assertions at load averages of 36 to 72, and one more whose restart
was delayed by 8 s also ended on `database-1`. That refutes a slow restart as the cause: the `restart` step waits for the server's port.
