# A full temporary directory was blamed on the database

**Found by** an independent tester (a model) of the limits.

**Symptom.** With no space in `/tmp`, every read failed as `final_read_failed` and named the database node. A safe profile was unresolved, and a real loss had no count.

**Cause.** The controller downloaded each read's rows, the planted writes and its predecessors' segments to the JVM's temporary directory, whose volume is neither monitored nor reserved.

**Fix.** The rows are decoded while they arrive, without a file. The other two downloads go to the controller's data directory.

**Test.** `TemporaryDirectoryTest`.
