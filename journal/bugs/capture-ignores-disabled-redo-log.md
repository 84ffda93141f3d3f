# A capture ignored a disabled redo log

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** After `ALTER INSTANCE DISABLE INNODB REDO_LOG`, no killed MySQL node started again, but the capture got a `yes`.

**Cause.** That state is no variable, and of the status only the semi-sync entries were checked.

**Fix.** `Innodb_redo_log_enabled` = `OFF` rules out a `yes`. So does MariaDB's count of skipped errors, which is the same kind of fact.

**Test.** `CapturedFactsTest.harmfulStatusRulesOutAYes` (MySQL).
