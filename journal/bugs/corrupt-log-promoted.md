# A built-in node with a corrupt log passed recovery and was promoted

**Found by** an independent tester (a model) of the built-in database.

**How it showed.** `wipe: corrupt-tail` inverted a byte 45 MB before the end of a replica's log. The replica restarted, counted
as caught up and was promoted. The final read failed on a checksum, and the trial had no counts.

**Cause.** Recovery searched backwards for the newest segment whose log was intact, and trusted all earlier ones. It never verified
the state.

**Fix.** `FileVerifier` verifies every segment, in the log and in the state, and recovery continues before the first damaged one.
A corrupt state is rebuilt from the log. After a corrupt log the node has no vote until it has caught up.

| Option | Why not, or why |
|---|---|
| Scan both files at every start | Seconds at full size, and more without a cache. `crash-restart` needs a prompt restart |
| Scan in the background | A node could win an election first, and each round would still read gigabytes |
| **Store both as 32 MiB files, and skip a segment whose files are unchanged since it was verified** | Chosen |

The checkpoint holds each segment's verified version: the inode, change time and size of its files. Each flush verifies the segments
whose version is new, so damage to a running node's older files ends its process. A start also reads the two last files, which have
no version. An append never waits for the previous file's fsync: a power cut that shortens a file ends the log there.

`torn-tail` and `corrupt-tail` now count their `bytes` across files. A `snapshot` opens all files before it copies one, because a
running node may delete some.

**Cost.** Every byte is read once more in the background. These times are from an overloaded machine, with cached files.

| Measure | Before | After |
|---|--:|--:|
| Opening 3 GB of log and 3 GB of state in a new JVM, median of 5 | 0.25 s | 0.52 s |
| The same after every file has changed, as after `wipe: snapshot` (at a higher load) | 0.24 s | 3.0 s |
| The `restart` step of `crash-restart`, median of 10 rounds with up to 1.5 GB of log, both builds at once | 1.36 s | 1.29 s |

All 10 rounds were `zero_loss` on both builds. In two earlier pairs, with unknown class archives, the step took 0.17 s and 0.43 s longer.
No trial of 200 million writes was run.

**Tests.** `StateStoreTest.shouldReportACorruptLogBeforeIntactSegments` and the three after it, and
`DatabaseSimulationTest.shouldKeepEveryAckWhenOneNodeRestartsWithACorruptFile`. The simulation had corrupted only unsynced bytes.
