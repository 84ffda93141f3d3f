# An edit of the failover tool forgot a loss

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** MariaDB lost writes under the MHA recipe. After a comment was appended to its script, the same servers got a `yes`.

**Cause.** The digests of files, SQL and applications separated no systems, but that of the tool did.

**Fix.** It is ignored too. So is the version of `database.upgrade_binaries`, which is recorded under any fault. The tool's printed version still separates systems.

**Cost.** After a repair of the tool that its `version` does not show, the user must make lossmeter forget the finding. A control must differ by more than its tool's files.

**Test.** `FingerprintTest.editedFilesSeparateSystemsOnlyByAnObservedDifference` fails without the fix.
