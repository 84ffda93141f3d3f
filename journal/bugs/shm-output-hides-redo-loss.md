# MariaDB was safer under `/dev/shm` than on a disk

**Found by:** an independent tester (a model) of the servers.

**Symptom.** With `innodb_flush_log_at_trx_commit=0`, a `kill -9` of all nodes got `zero_loss` in 6 of 6 trials whose output directory was under `/dev/shm`. On a disk, none did.

**Cause.** MariaDB 10.11 compares the device of its redo log with that of `/dev/shm`. If they are equal, it maps the log as persistent memory, so every commit reaches the file at once.

**Fix.** A `ServerSetup` says whether a directory's file system changes its server's durability. The launcher then puts the files on a FUSE volume, which has its own device.
A tmpfs with another device, such as that of CI, needs no volume. MariaDB on an existing volume was never affected.

| Rejected | Why |
|---|---|
| `innodb_log_file_mmap=OFF` | The server still logged "memory-mapped" |
| Refuse the directory | Users choose it for speed |
| Another `/dev/shm` in a mount namespace | It needs the same privileges as a volume, and a second mechanism |

**Cost.** One more Java process for each such node. Without FUSE, the trial is [refused](dry-run-ignores-shared-memory.md).
A file system on real persistent memory (DAX) is not detected. None was available for a test.

**Test.** `ServerLauncherTest` and `RedoLogDeviceTest`.
