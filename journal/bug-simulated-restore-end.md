# The simulation's truth ended a restore too early

**Found by** the trial simulation: seed 1,032,673 of release 11a4a526.

**How it showed.** `ZERO_LOSS_NEEDS_LOAD` failed with 131 acks for 290 scheduled writes.

**Cause.** The truth was wrong. A machine with the controller and the workers paused for 5.8 s during a restore. The truth started the next round's
steady load at the restore's last change of a node, which preceded the pause. The restore ended after it, and the primary then acknowledged the whole
load for the 2.2 s until the fault.

**Fix.** The steady load starts when the restore's confirmation reaches the controller. So that this cannot shrink the window to nothing, the invariant now
also requires the documented second of steady load.

Seed 128,490 was an error of the truth too: it took the end of one apply stall for the end of all. It now records the end for each node.

**Test.** `ShortSimulationTest.formerCounterexampleSatisfiesEveryInvariant`.
