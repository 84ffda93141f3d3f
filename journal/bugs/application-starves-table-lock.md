# A busy application starved the restore and the read on MySQL

**Found by** an independent reviewer (a model), who saw it once with a MyISAM table.

**Symptom.** With 16 clients that wrote to a MyISAM table at 300 writes/s on semi-sync MySQL, a restore had not ended after 200 s. Once concurrent inserts were
turned off, as updates also do in effect, a `SELECT` of that table did not return within the 6 s that it was given.

**Cause.** The restore copies the application's tables under `LOCK TABLES ... READ`, whose metadata lock has a lower priority than a writer's, under any engine. It timed out for
as long as the writers overlapped. MyISAM's table lock prefers writers to a `SELECT` in the same way.

**Fix.** The restore takes `FLUSH TABLES ... WITH READ LOCK`, which holds back new writers while it waits. On servers that lossmeter started, the application's `read` takes that lock
on the tables that are not InnoDB. `SELECT HIGH_PRIORITY` was rejected, because not every query allows it. An existing cluster's tables are not locked.

**Cost.** Writes to tables that are not InnoDB wait for the whole `read`.

**Tests.** `UserTableCopierTest.overlappingWritersStarveNeitherTheCopyNorTheRead`.
