# A delay of every link before a restart widened the bounds

**Found by** the trial simulation: seed 8,512,307. Open: `delayed-polls-hide-primary`.

**Symptom.** All links of the primary were delayed by 5.9 s, and it then lost power and restarted. The round was `unread_primary`, with bounds of 0 to 489, where
the simulation requires an exact count. The bounds are sound, and the round is also `under_load`.

**Cause.** Not established. The reason says that the node was not observed as a primary during the fault, probably because the delay covered the controller's polls.

**Not tried,** for lack of time: any fix, or a run on real processes.

**Test.** `ShortSimulationTest.delayOfEveryLinkBeforeARestartLeavesTheCountExact` is an expected failure.
