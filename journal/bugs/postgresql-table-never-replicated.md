# A PostgreSQL primary without the probe table gave no count

Found by an independent tester (a model) of the connectors.

**Symptom.** On an existing cluster whose WAL senders had stalled, set-up passed, the promoted standby had no probe table, and
the trial was `invalid` although every write was lost.

**Cause.** `state = 'streaming'` counted as replication, and the read treated an absent table as a failure.

**Fix.** Before it creates the table, set-up checks the settings, the free connections and the system identifier of every node.
Before and after that, it asks each standby whether it has the primary's WAL, and refuses one that receives nothing for 10 s.
The table's commit waits for no standby, because each retry would have left a blocked session on the cluster. A table that is
not in `pg_class` is read as empty; one that is only hidden still fails the read.

**Test.** `AttachedClusterCheckTest`.
