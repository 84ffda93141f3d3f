# A rewind omitted some of the application's tables

**Found by** an independent check of the manual's promises (by a model).

**How it showed.** Safe semi-sync MariaDB ran three rounds with an application whose table was `WITH SYSTEM VERSIONING`. The result was
`loss`, with exactly 495 writes. All were lossmeter's own: a rewound node skipped their GTIDs without their rows, and a later round promoted it.

**Cause.** The copy listed only the type `BASE TABLE`, so it omitted versioned tables and sequences. It also read Aria and MyISAM tables after the
lock, although no snapshot covers them. Nothing checked the copy, so any such gap became a count.

**Fix.** Every type but a view is copied, and tables outside the snapshot are copied under the lock. The application's `read` is then compared on both
nodes, and a difference fails the restore. A versioned table's history is still not copied, so a `read` of deleted rows fails that comparison.

**Tests.** `UserTableCopierTest.rewindCopiesVersionedTablesAndFailsIfTheReadStillDiffers` and `copiesANonTransactionalTableAsOfTheSnapshot`, both seen failing without the fix.
