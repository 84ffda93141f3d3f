# A MariaDB primary that restarts without a binary log got a yes

**Found by** an independent tester (a model) of the rewritten capture.

**Symptom.** `log_bin` was removed from the file after the start. The restarted primary acknowledged commits that no replica had, and the capture gave `yes`.

**Cause.** Only the settings with an origin or a line in the files were compared, and `log_bin` had neither.

**Fix.** It is always compared, as are `init-rpl-role` and `slave_parallel_mode`, which have no origin either.

**Cost.** If one of them is only on the command line, a `yes` needs it in a second file.

**Test.** The MySQL adapter's `CapturedFactsTest.removedOptionWithoutAnOriginRulesOutAYes`.
