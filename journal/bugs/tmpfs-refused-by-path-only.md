# A tmpfs was recognised only by its path (partly fixed)

**Found by** reading the code. Not reproduced with a power cut.

**Symptom.** Semi-sync with data on a tmpfs was refused only if the path started with `/dev/shm`, `/run` or `/var/run`. A link to one passed, and so does a tmpfs elsewhere.

**Cause.** No server reports its file system, and the files describe another machine.

**Fix.** A path that exists on this machine is resolved first, as is a captured server's `pg_wal`. The manual states the limit.

**Still open.** A tmpfs with another mount point. On another machine, nothing shows it. On this one, the file system's type would, but CI keeps the clusters that its tests capture on
a tmpfs, because their installations stall other trials on a shared disk.

**Test.** `ServerFaultsTest.findsATmpfsBehindASymbolicLink`.
