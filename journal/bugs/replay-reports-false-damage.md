# A restore's own replay was reported as `damaged_node`

**Found by** an independent tester (a model) of the fixes for applications.

**Symptom.** A safe MariaDB cluster with `binlog_format=MIXED`, and an application with `INSERT IGNORE`, got "lacked 84 rows that its own position includes".

**Cause.** To [check the application's rows](restore-hides-application-damage.md), the restore let a former primary apply the new primary's log on top of its errant
transactions. The errant rows held auto-increment values that the new primary had reused, so the applier skipped the new rows silently.

**Fix.** A node with errant transactions catches up only if `read` returns no row on it. Looking for errant rows in `read` was rejected: a write that the application
repeated on the new primary has the same identity under another key.

**Cost.** On such a node, only an empty or unreadable table is reported. The ledger [now covers the rest](replica-damage-erased-by-restore.md); 0.4.0 reported none of it.

**Test.** `UserTableCopierTest.errantRowThatCollidesWithAnIgnoredInsertIsNoDamage`.
