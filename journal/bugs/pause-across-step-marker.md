# A pause that began before a step's marker was measured too short

**Found by** the trial simulation: seed 3,480,638 broke `ZERO_LOSS_NEEDS_LOAD`.

**How it showed.** The primary's machine paused for 546 ms, from about 140 ms before a partition was sent. The round was `zero_loss` with 102 acks for 127 scheduled writes.

**Cause.** The load window tolerated the part before the marker, and the [delivery rule](pause-during-step-delivery.md) the part after it. Nothing added them.

**Fix.** For a round's first injection, a response later than 250 ms is recorded, and the window's unacknowledged load counts towards the limit of 500 ms.

**Cost.** A round with such a late response is also inconclusive if its window's shortfall had another cause.

**Second fix.** That missed a pause that ended within 250 ms of the first injection, and the part before the marker of a later one. The controller now measures that part at every injection,
as the time in which the primary answered neither it nor the load. Acks alone cannot show it, because an earlier step may withhold them. Silence after an earlier step on the
primary's process or disk is planned, and does not count. This was shown only in virtual time. It costs a round whose overloaded primary is that silent at a step.

**Test.** The seed in `ShortSimulationTest`, and `HarnessObservationTest.recordsAPauseThatBeganBeforeTheMarker`, seen to fail without the second fix.
