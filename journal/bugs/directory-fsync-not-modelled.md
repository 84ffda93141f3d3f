# A power cut kept every creation, rename and deletion

**Found by:** a reading of the manual's caveats (by a model).

**Symptom.** A server that renamed a file and lost power before any sync kept the new name. ext4 may undo that, so the volume was safer than a disk.

**Cause.** The volume had an undo log only for contents.

**Fix.** `DirectoryJournal` holds the changes of names, and a cut undoes the uncommitted ones, the newest first. A deleted file keeps its descriptor and its undo log until then. The model follows ext4's single journal:

| Event | Commits |
|---|---|
| An fsync of any file, or any sync of a directory | Every earlier change |
| An `fdatasync` of a file that is new, or whose size has changed | Every earlier change |
| An `fdatasync` after overwrites only, as of PostgreSQL's WAL | Nothing |
| A change of a size becomes durable in another way, or a write is torn | The changes before it, so that no cut leaves a state that an ordered journal cannot have |
| 5 s pass, except under `disk-stall` and `disk-error` | The changes of that age |

| Rejected | Why |
|---|---|
| Only an fsync of the very directory commits, as POSIX says | A server that syncs a new file but not its directory is safe on ext4, and would get a false loss |
| Any sync commits | PostgreSQL syncs its WAL for each commit, so nothing of it would ever be undone |
| Moving deleted files to a hidden directory | A killed volume would leave it in the server's data |

**Measured.** Cuts of all nodes under safe settings lost nothing in 6 rounds of PostgreSQL, 5 of MySQL and 6 of Redis. The volume does not record how many changes a cut undid, so these may have undone none.

**Cost.** A deleted file's space returns up to 5 s later. At most 256 changes are undone, which bounds the descriptors; committing more cannot cause a loss. Attributes are still durable at once.

**Test.** `PowerCutTest.changesOfNamesWithoutASyncAreUndone` replaces the expected failure. `syncOfMetadataCommitsEveryEarlierChangeOfAName` and `changeOfANameIsCommittedPeriodically` cover the commits.
Nine tests of contents relied on durable names, and now sync the directory.
