# A machine that was cut off and returned ruled out a yes

**Found by:** an independent tester (a model) of a wide campaign.

**Symptom.** A trial's machine was cut off for 75 s between two rounds. The earlier round was `restore_failed`, which decided a campaign of 313 trials.

**Cause.** The moved controller failed to confirm replication on nodes that it could not reach. The rules excused only a lost machine or a pause that the agent had measured.
That controller also counted the 60 s of silence anew (the known issue `silence-before-move`).

**Fix.** The operation [waits for the machine or its loss, and is repeated](../repeat-instead-of-excuse.md). The plan tells a moved controller how long its former agent has been silent.

**Tests.** `SilentMachineTest`, `ControllerMoveTest.silenceBeforeTheMoveCountsTowardsTheLoss`, and `TwinScenarioTest.partitionBetweenTwoRoundsLeavesNoUnresolvedRound`.
