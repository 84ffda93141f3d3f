# `data --older-than` deleted the files of an attempt that had just ended

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Six seconds after a losing trial of 65 s, `data --older-than 60s --prune` deleted its database directories.

**Cause.** The age is that of the attempt's directory. At the end only a recording changed it, and only ledger machines store one.

**Fix.** An agent sets the directory's modification time when it stops the attempt. The tester's script passes. If a killed agent never
starts again, the age of its unfinished attempt still counts from the start.

**Cost.** None.

**Test.** `DataLimitTest.ageCountsFromTheFirstStop`, which failed without the fix.
