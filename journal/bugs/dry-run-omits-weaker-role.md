# `--dry-run` did not name a role with weaker commits

**Found by** an independent tester (a model) of the rewritten capture.

**Symptom.** The dry run gave the number of trials for a `yes`, although a captured role with `synchronous_commit = local` ruled it out.

**Cause.** It printed only missing inputs.

**Fix.** It prints the capture's commit overrides too.

**Cost.** None.

**Test.** `PostgresqlCaptureTest.equalFilesGiveDifferentCapturesIfTheClustersDiffer`.
