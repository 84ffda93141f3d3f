# A MariaDB primary that restarts without a binary log got a yes

**Found by** an independent tester (a model) of the rewritten capture.

**Symptom.** `log_bin` was removed from the file after the start. The restarted primary acknowledged commits that no replica had, and the capture gave `yes`.

**Cause.** Only the settings with an origin or a line in the files were compared, and `log_bin` had neither.

**Fix.** It is always compared, as is `init-rpl-role`, which has no origin either. Always comparing `slave_parallel_mode` took the `yes` from a healthy cluster, because `--help` prints another default than the server runs. It is compared only if a file sets it.

**Cost.** If one of them is only on the command line, a `yes` needs it in a second file.

**Test.** The MySQL adapter's `CapturedFactsTest.removedOptionWithoutAnOriginRulesOutAYes`.
