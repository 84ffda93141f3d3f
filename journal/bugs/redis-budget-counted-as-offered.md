# Writes that the Redis memory budget withheld counted as offered

Found by an independent tester (a model), as a lead.

**Symptom.** When lossmeter's own memory budget stopped the load on an existing Redis, the report said that the database "accepted no
more". Such writes also count as offered, so `under_load` did not see them.

**Cause.** The worker took every unwritable connection for backpressure.

**Fix.** A connection tells when lossmeter throttles it, and those writes count as dropped by the harness.

**Cost.** A trial whose budget ends during the fault is `under_load`.

**Tests.** `SlotCountersTest.throttledSlotsAreDroppedByTheHarness` and
`RedisAttachTest.shouldStopALoadThatOutlastsItsPlanBeforeAnEviction`. Both failed without the fix. No whole trial was run.
