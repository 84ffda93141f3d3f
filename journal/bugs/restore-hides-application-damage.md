# A restore silently replaced an application's damaged table

**Found by** an independent tester (a model) of the connectors.

**Symptom.** After a power cut, a MariaDB node returned with the application's MyISAM table empty or unreadable. The restore copied the table, and the
trial said `zero_loss`.

**Cause.** The restore checked only the probes for damage.

**Fix.** Before any copy, the restore runs the application's `read` on the node. A table error is damage. If rows are missing, the node first follows
the primary, and the rows that it still lacks once it has caught up are damage. Comparing sequence numbers, as for the probes, was rejected: an
application commits in any order, and an empty table has none. A diverged node whose replication fails cannot catch up, so only a table error shows
there.

**Cost.** With an application, a restore runs `read` at least twice more, and lets a lagging node apply its backlog before it skips.

**Tests.** `UserTableCopierTest.restoreReportsTheApplicationsMissingRowsBeforeItCopiesThem`.
