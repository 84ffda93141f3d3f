# Reports called a partly read log purged

Found by an independent tester (a model), and reproduced in 2 of 2 trials on an existing MariaDB.

**Symptom.** "The server had purged the oldest part of its log", although nothing was purged.

**Cause.** `LogCoverage.PURGED` also stands for an existing cluster's earlier files, which are never read, and for a torn or reset log.

**Fix.** The report says only that a part of the log was read. The recording and the rules are unchanged.

**Cost.** None.

**Test.** `TrialReportTest.doesNotAttributeAPartialLogToAPurge` failed without the fix.
