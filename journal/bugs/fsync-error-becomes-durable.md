# A repeated fsync saved the writes of a failed one

**Found by:** a reading of the manual (by a model).

**Symptom.** After `disk-error`, a successful fsync made the earlier bytes durable. Linux marks those pages clean and never writes them, so a server that only repeats its fsync was safer in a trial.

**Cause.** The volume kept one undo log for each file, which any successful fsync emptied.

**Fix.** A failed fsync saves what the disk holds of each page that it covered. Reads still return the new content. A power cut brings back the saved one, unless a later write to that page has become durable.

**Cost.** At most 16 MiB of memory for each volume. Further pages stay dirty, as all did before. The first version had that limit for each file and kept deleted ones,
and a tester (a model) exhausted the heap with the failed snapshots of Redis.

**Test.** `DiskFaultTest.repeatedSyncSkipsThePagesOfAFailedOne`.
