# A power cut emptied an open file that had replaced another

**Found by:** a reading of the code (by a model). It was a known issue of 0.4.0.

**Symptom.** A program wrote a file, renamed it over another one without closing it, and lost power. The name was then empty. ext4 keeps the old or the new content.

**Cause.** The rename made durable what the volume had received. In write-back mode, the kernel still held the pages.

**Fix.** The volume defers its reply to such a rename, runs `sync -f` on its mount, serves the resulting writes, and only then renames. The kernel locks the file meanwhile, so no later write becomes durable.

| Rejected | Why |
|---|---|
| `FUSE_NOTIFY_RETRIEVE` | It stops at the first page that is not cached, and the volume does not know the kernel's file size. It also copies clean pages |
| `FUSE_NOTIFY_INVAL_INODE`, or `syncfs` in a thread | The thread waits for its own process, which could then never be killed |
| Write-through mode for every trial | It limits a thread to about 10,000 writes a second |

**Cost.** A rename that replaces a file starts a process.

**Test.** `PowerCutTest.openFileThatReplacesAnotherIsNeverEmpty`, which was expected to fail, and `renameKeepsEveryEarlierWriteToAnOpenFileAndNoLaterOne`.
