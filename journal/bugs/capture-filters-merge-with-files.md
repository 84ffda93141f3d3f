# Captured replication filters were added to those of the files

**Found by** an independent tester (a model) of the real servers.

**Symptom.** The file had `replicate_do_db = shop`, and the replicas ran `reports` instead. Writes to `shop` reached no replica, and the answer was `yes`.

**Cause.** Filter options accumulate, and the capture was one more option file.

**Fix.** The captured filters apply now and the files' after a restart, so each set must replicate `schema`. The capture also has `replicate_rewrite_db`, and a MariaDB primary's filter variables.

**Cost.** None.

**Test.** The MySQL adapter's `CapturedFactsTest.filtersOfTheCaptureAndOfTheFilesMustEachReplicateTheSchema`.
