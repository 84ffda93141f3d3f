# Each crash trial left an empty table on an existing MariaDB or MySQL cluster

**Found by** an independent tester (a model) of the fixes for existing clusters.

**Symptom.** After each `zero_loss` trial that killed a node, one more empty `lossmeter_ID` table remained.

**Cause.** The table [must stay](probe-deletion-stops-replication.md) while an unreachable node may still send rows. The only attempt to drop it came before the `cleanup_hook`, when the killed node was always down.

**Fix.** A failed deletion is repeated after the `cleanup_hook`, on the only primary. Each set-up also drops the empty probe tables of earlier attempts. Both first check that every node replies and has no
transaction that the primary lacks.

**Cost.** Up to 5 s after a `cleanup_hook` that leaves a node down. While a node keeps errant transactions, the tables are still needed, and remain.

**Test.** `AttachedSafetyTest.setupDropsAnEarlierAttemptsEmptiedTable` and `ClusterOwnerTest.deletionAfterTheCleanupNeedsOnePrimary`.
