# A short load window followed a restore without acks

**Found by** the trial simulation: seed 8,356,388, with 131 acks for 200 scheduled writes in the 5 s before a `zero_loss` round.

**Cause.** A replica's machine was silent for 17 s of a restore, and the primary acknowledged nothing meanwhile. Rounds under 5 s apart have a shorter
load window, which got its full length only after [dropped writes](short-window-after-harness-stall.md). These writes had been sent.

**Fix.** Over 250 ms of unacknowledged load during the restore also gives the next window its full length.

**Cost.** Such a round starts up to 4 s later. Rounds that are 5 s or more apart, as in a night, are unchanged.

**Test.** The seed in `ShortSimulationTest`, which failed without the fix. It was not reproduced on real processes.
