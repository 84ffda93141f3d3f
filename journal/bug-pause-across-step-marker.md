# A pause that began before a step's marker was measured too short

**Found by** the trial simulation: seed 3,480,638 broke `ZERO_LOSS_NEEDS_LOAD`.

**How it showed.** The primary's machine paused for 546 ms, from about 140 ms before a partition was sent. The round was `zero_loss` with 102 acks for 127 scheduled writes.

**Cause.** The load window tolerated the part before the marker, and the [delivery rule](bug-pause-during-step-delivery.md) the part after it. Nothing added them.

**Fix.** For a round's first injection, a response later than 250 ms is recorded, and the window's unacknowledged load counts towards the limit of 500 ms.

**Cost.** A round with such a late response is also inconclusive if its window's shortfall had another cause.

**Limits.** A pause that ends within 250 ms of the injection is bounded only by the window's 90%. For later injections, this rule measures only the part after the marker.

**Test.** The seed in `ShortSimulationTest`.
