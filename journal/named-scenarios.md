# Named scenarios instead of pinned seeds

## Problem

Each counterexample of the trial simulation was kept as its seed: 41 trial seeds and 3 campaign seeds. One generator drove everything, so any change of timing
gave a seed another run, and the test still passed. One commit changed at least 33 of 40 pinned runs. With their fixes reverted, seeds 4,711, 86,482 and 3,158,498
passed. Nothing showed that a seed had stopped guarding its fix.

## Options

| Option | Result |
|---|---|
| Keep the seeds, with one random stream per component | A new message still shifts every later draw of its route. Fewer runs change, and as silently |
| Record each run's random numbers and replay them | Any new message invalidates the recording. Not built |
| Marks in the production code, as counters that a test reads | They show that a branch ran, but not that it mattered, and put test code into the rules. Not built |
| State the situation, mark it on the simulated truth, and disable the branch in a mutation test | Chosen |

A scenario tries timings until four runs reach its mark, so a change of timing costs more runs instead of coverage. It fails if the situation no longer occurs. The streams
are separate anyway, so that a change to one component leaves the others' draws, and a seed's scenario, as they were.

## What replaced each seed

"Mutant" means that the scenario fails with the guarded branch disabled, which `ScenarioMutationTest` repeats.

| Seeds | Scenario | Seen to fail |
|---|---|---|
| 4,711 | `deposedRestartBesideASilentSuccessorLosesNoneOfItsAcks` | Mutant that recognizes no successor. The controller and the rules each discard such a read, so disabling one of them shows nothing |
| 4,716 | `restartAfterTheElectionOfAnUnseenSuccessor…`, `restartJustAfterItsSuccessorsElection…` | Mutant |
| 5,400,126 | `laterLossKeepsTheBoundOfAnUnreadPrimary` | Mutant |
| 86,482 | `wipeThatNeverArrivedExplainsNoDamage` | Mutant |
| 91,118 | `attemptIsDatedFromItsEarliestMachineFailure` | Mutant |
| 7,308,720 | `promotionJustBeforeAStepDoesNotEndItsEffect` | Mutant |
| 3,194,743; 8,356,388 | `windowAfterAWorkerStopsAtTheRestoresEnd…`, `windowAfterARestoreWithoutAcks…` | Mutant |
| 3,480,638 | `pauseOfThePrimaryAcrossTheMarkerCountsInFull` | Mutant |
| 3,355,248 | `pauseOfThePrimaryBeforeAHarmlessFirstStep…` | Failed with the delivery rule disabled, until the simulated agents recorded their pauses. That event now excludes the round too |
| 3,386,723; 3,416,958 | `waitingCommitOfALostWorkerIsNoAnomaly` | Mutant |
| 8,429,778; campaign 164,069 | `failedRestoreBeforeATakeoverHasTheSameRoundInFindingsAndResult` | Fails on version 0.3.0. The code was removed |
| 8,560,048 | `switchoverThatTimedOutChangesNoFinishedRound` | Fails on version 0.3.0 |
| 124,540; 894,762; 6,080,336; 8,512,307; campaign 130,089 | `UnobservedPrimarySimulationTest`, with the hidden restart | The inference rules were removed. The hidden restart fails without the acks' origins |
| 5,394,683 | `TargetPauseSimulationTest` | Existed before |
| Campaign 130,488 | `DirectedSimulationTest` | Existed before |
| 135,663; 2,300,833; 3,158,498 | `formerPrimaryIsNotReadWhileItsSuccessorIsStopped`, `successorOnALostMachine…`, `successorThatAnUnfinishedStepCutsOff…` | Mutant, for each. The second never reaches a read, and now asserts that. The third had let the manager re-elect the former primary; it now pauses both agents, and fails once both the wait for the heal and `UnreachableSuccessors` are disabled. The freeze before a power cut, which 3,158,498 needed, is gone |
| 56,685; 132,805; 153,341 | `stalePrimaryThatRepliesFirst…`, `successorThatMissesPolls…` | Mutants of `PrimaryTimeline`. Later rules keep the counts right without them, so both also assert the timeline |
| 5,026,094; 5,532,326 | `primaryThatReturnsUnseen…`, `lateMarkerDoesNotVerify…` | Mutant, for both. The second had survived because its restart lacked no ack; it now loses unsynced acks that its successor has |
| 68,983; 69,373; 1,032,673 | `outageBeforeTheLoadsClockStarts…`, `windowAfterAHarnessStall…` | Mutant, for both. Two guards lengthen the second one's window, and either suffices |
| 3,399,263; 7,314,048 | `findingsOfAMovedController…`, `lossOfTheWorkersEvents…` | **Not shown:** the code was removed |
| 128,490; 2,206,647; 3,002,314; 3,022,993; 3,060,386; 5,021,966; 5,354,128; 5,523,053; 8,070,021; campaign 103,783 | One scenario each, or one for two | **Not tried:** they were errors of the simulated truth. `GroundTruthTest` covers two |

## What the scenarios found

Stating a situation and varying its timing reached three failures that the random seeds had not:

- A machine that pauses during a restore left a clean round unresolved. [Fixed](command-expiry.md).
- A pause that outlasts the final read leaves the attempt unresolved. Fixed: the read waits for the paused machine, and then gives the failover tool its deadline again. Excusing the attempt instead was rejected, because a rerun would then replace a round that may have lost writes.
- A restart that served clients beside a successor which no poll reached for 2 s gave bounds of 17 to 17 for 92 lacked acks. Fixed: a silent node's promotion is dated from its last contact.

**A wrong guess.** Two mutants seemed to be detected by the third scenario. It failed without them too. A mutation test therefore only counts beside a passing scenario.

Fresh random seeds then showed that a controller which took over after the load's end trusted the stopped workers' position. Its clock lost the gap without saying so, and
a later pause was dated into earlier rounds. `pauseAfterTheLoadIsDatedInNoEarlierRound` has that case and its mutant.

## The end of a simulated round

The simulated truth ended a round at its restore. In seed 8,560,048 a switchover that had timed out promoted a node between the read and the restore, and the truth charged its
loss to the finished round. A round now ends at its last read, with every primary of that moment. That also removed a special case for a machine that fails between the two.

`FAILURE_KEEPS_EARLIER_VERDICTS` had used that end too, and so demanded that a failure just after the read's rows leave the round clean. No poll can order the two, and 4 of 7,800 seeds failed.
It now applies from the decision of the round's result, which precedes the restore that 0.3.0 used.

## What 22,000 fresh trial seeds and 800 campaign seeds found

| Failure | Cause and fix |
|---|---|
| A pause of the controller's agent for over 10 s before a fault ruled out yes | The call that records the fault's start gave up, and a slow agent excuses nothing. It now waits for the agent's lease |
| A stalled agent during a power cut left no primary | The cut failed between the freeze and the kill, and a restart skips a frozen process. The end of the fault now releases such targets |
| A running round's upper bound was 565 instead of 7 | The window added all older acks to writes that a read had listed completely |
| A restarted ledger machine changed an async trial's verdict | Its further calls shifted the simulated latencies of later calls. Those routes now have one latency per run |

`ackThatNeverReachedTheLedger…` had reached its second failover only through the frozen node. It now kills the successor.
