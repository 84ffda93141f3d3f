# A stale sync key failed the restore under Patroni

Found in campaigns under Patroni (by a model).

**Symptom.** After `pause`, no standby became synchronous again, and the restore failed.

**Cause.** Patroni 3.0 writes the leader into its `sync` key only at a promotion. A paused primary that takes the lock back
finds the key "updated by someone else".

**Fix.** After the round's read, the restore writes what a promotion would, and records `manager_corrected`.

**Test.** `PatroniRestoreTest.restoreCorrectsASyncKeyThatNamesAnotherLeader`.
