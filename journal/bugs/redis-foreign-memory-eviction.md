# The load evicted keys once another application had taken the free memory

**Found by** a review of the journal (by a model).

**Symptom.** Another application filled an existing Redis server almost to `maxmemory` during a trial. The load went on, and evicted that application's keys.

**Cause.** The [memory budget](redis-load-evicts-other-keys.md) was computed once, at the worker's start.

**Fix.** Each worker also polls every node twice a second, and sends no write while one has less than 2 MiB and two seconds of the load free. Recomputing the budget was rejected: the keys and buffers that it
reserves are partly in `used_memory` by then, so a load that fits would stop. The margin was meant to be smaller than what the budget leaves, and [was corrected](redis-load-pauses-itself.md).

**Cost.** Two `INFO` commands per second for each worker and node. A round whose load pauses is inconclusive. The probes that are already stored still take memory that the application may need later.

**Test.** `RedisAttachTest.shouldPauseTheLoadWhileAnotherApplicationHasTakenTheMemory`.
