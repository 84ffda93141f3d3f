# Workers ignored load bursts after a takeover that none of them had answered

**Finder.** [The full night](../night-under-faults.md), on `779ac274`.

**Symptom.** Two controllers moved while their workers' machine was paused or cut off. In the rounds that followed, 3 and 10 steps `load-burst` had no effect, so those rounds were inconclusive.

**Cause.** A successor adopted the rate schedule only from the replies at its start. Without one, it numbered its bursts from 1 again, and the worker ignored them as older revisions until the numbers had caught up. The night's
logs were not kept, so this cause was found by reading. The test gives the same symptom without the fix.

**Fix.** `WorkerGroup` adopts a later revision from any reply.

**Test.** `TriggersTest.burstHasItsEffectAfterATakeoverThatNoWorkerAnswered`. Its fake worker now ignores older revisions, as the real one does.
