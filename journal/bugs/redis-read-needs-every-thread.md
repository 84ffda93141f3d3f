# A Redis read failed if one of its threads got no connection

**Found by** an independent checker (a model), who wrote the missing test for [a refused connection](redis-read-exceeds-maxclients.md). It was in no release.

**Symptom.** If the free slots under `maxclients` vanished after the read had counted them, it failed with "max number of clients reached", although it held connections.

**Cause.** Only a thread's further connections were optional. A fast thread could take the last slots, and another thread's first connection then failed the whole read.

**Fix.** A thread without a connection ends. Any other thread reads all remaining pages, and the read fails only if pages remain.

**Cost.** None.

**Tests.** `RedisRoundsTest.readsOverTheConnectionsThatTheServerStillAccepts` fails without the fix. `readWithoutAnyConnectionFails` shows that no connection gives no empty result.
