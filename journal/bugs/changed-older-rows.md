# Changed bytes in older rows of a built-in primary went unseen

**Found by** a reading of the journal (by a model).

**How it showed.** A round's read skips the state's older segments and counts their rows. A value that changed on the primaries
of the middle rounds, but not on the last one, left every round `zero_loss`. A real trial of four rounds showed it with one
changed byte in a valid frame. It now has an anomaly.

**Cause.** The count came from list lengths in memory. It stayed the same with a changed byte, and even with an empty state file.

**Fix.** The cursor holds each segment's CRC32C. The same log gives the same segment bytes on every node, so a checksum ties each
primary's file to bytes that a read has decoded. A difference causes a complete read. If a frame is corrupt, that read fails, and
the round has no verdict.

| Option | Why not, or why |
|---|---|
| Verify each frame's own CRC | Passes a replica that stored a wrong value in a valid frame |
| Scan the whole state in every round | Quadratic. A machine with 8 GB cannot cache a full trial, so its last rounds would each read 3 GB from the disk |
| Compare one file's change time around each append | Misses a foreign write during a flush |
| **Store the state as 32 MiB files, and scan a segment when its files' change time, inode or size is new** | Chosen |

The cursor also holds, by node, the version of the files at which a checksum matched, so it survives restarts. The last file has
no version and is always scanned. Neither has a file that a rename replaced, because the node still reads the old inode.

**Cost.** Each node's segments are read once more, and up to 32 MiB in each round. At 12 MB/s on an overloaded machine, the median
round's read took 0.1 to 0.7 s longer in three pairs of trials, from 0.7 to 1.4 s. A device that corrupts a block without a write
changes no version. Only a complete read sees that failure of the machine.

**Tests.** `BuiltinRoundsTest.shouldNotCountOlderRows*`, `MultipartFileTest`.
