# A load that just fitted into an existing Redis paused itself

**Found by** a reading of [an earlier fix](redis-foreign-memory-eviction.md) (by a model), and reproduced on a real server by a developer (a model).

**Symptom.** Set-up accepted 20,000 writes of 4 KiB with 126 MB free. Once they were stored, the worker paused, although no other application had written. A round whose load pauses is inconclusive.

**Cause.** The margin for other applications was two seconds of the load, here 24 MB. That exceeded what the budget leaves free.

**Fix.** The margin is 2 MiB, and at most the workers' remaining budget on top. They cannot write more than that before the next poll, so it protects other applications' keys as before.

**Cost.** None.

**Test.** `RedisAttachTest.shouldNotPauseAPlannedLoadThatJustFits` failed without the fix.
