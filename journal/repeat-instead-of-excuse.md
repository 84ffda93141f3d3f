# Repeat an operation instead of excusing its failure

## Problem

In 0.4.0 the controller recorded every failed read, restore and check, and the rules excused it if a failure of the harness overlapped it. Both directions were wrong.

- A replacement controller knows only that a machine failed after the last checkpoint. That interval covered an earlier failed restore, which became `zero_loss`.
- A partition is neither a lost machine nor a pause that an agent can measure. One of 75 s left a round unresolved in a campaign of 313 trials.
- A pause of half the operation's time excused the database, whatever it would have done afterwards.

## Options

| Option | Why it lost |
|---|---|
| Save a checkpoint with each failure | It narrows the interval for one find. Recordings of 0.4.0 keep their false `zero_loss`, and the partition stays unresolved |
| Add `agent_unreachable` to the excuses | Any slow poll would then hide a restore that really failed |
| Store the machines' state in `rounds_failure` | It gives the same answers as the choice, with one more field and one more rule |
| **Decide at the operation** | |

## Choice

`MachineMonitor` probes the needed agents every second. When an operation does not succeed, it waits until each has replied or is lost, and then tells three cases apart.
If all answered, the failure is decided in the ledger and published, and no rule excuses it. If one was silent, the operation runs again. If one has failed, nothing is recorded and the attempt ends.
The wait for a settled primary and `failover.deadline` start again in the same way.

That deleted `EarlyEndRules.hasMachineFailure`, the half-time rule of `StallRules`, the excuse of `not_settled` by a pause, the excuse of `no_primary` by a disturbed round,
and the special cases that delayed an abort or repeated the final read.

What cannot be repeated keeps an excuse, and makes its round uncovered or excluded: a step that a stalled agent interrupted, and a primary that was replaced before its read.

## Cost

- One `readUptime` call per second and needed agent. A trial's end runs the checker once more in the controller. Neither was measured.
- A failure of the database during which an agent missed a probe takes a second timeout. An agent that keeps missing probes leads to the attempt's deadline, which is unresolved.
- A recording of 0.4.0 does not show whether its machines answered. Its `rounds_failure` and `deadline_expired` are now unresolved even where a lost machine had caused them.

## Checks

`TwinSimulationTest` runs a seed with and without a failure, for 5 subjects, 16 stages and 8 kinds of failure. `ScenarioMutationTest` undoes four of the fixes, and `TwinScenarioTest` then fails.

## Wrong guesses

- The first twin of a dropped round passed without the fix. The simulation built segments in no time, and the check ignored decided intermediate reads. It now replays the ledger for 3 s after a failure.
- Publishing a failure before its decision seemed safer. But a replacement that does not know of it repeats the operation, and its segment supersedes the finding. It became right once [a replacement adopted it](bugs/committed-failure-without-controller.md).

## The controller's calls whose failure could become "nothing"

| Call | Before | Now |
|---|---|---|
| `FinalReadCopies.listEarlierCopies` | A failed listing was an empty one | Each agent must reply or be lost |
| `FinalReadCopies.storeFindings` | Failures were ignored | An abort repeats it, and is not exempt unless an agent confirms |
| `ProposalRecovery.listSegments` | Did not exist | [A silent agent is skipped](bugs/committed-failure-without-controller.md). A listed proposal must be fetched, unless its agents are lost |
| `SegmentPublisher.copySegment` | Failures were ignored | Unchanged while the rounds run, because the ledger has the round and the next segment catches up. An abort delivers what is unconfirmed, and judges it if no agent stores it |
| `EventCollector.fetchEvents` | Keeps the earlier events | Unchanged. It adds `events_missing` for every machine whose events a rule needs, and such a round is not kept |
| `ClusterRestore.saveAndFail` | Ignores an unreachable agent | Unchanged. The restore is repeated or its round is not kept |
| `RoundReader.takeCursor` | No cursor | Unchanged. The next read then reads every row |
| `NodeReturn.findDeadNodes` | A silent agent has no dead node | It follows a wait during which the machines answered |
| `ServerChangeMonitor.checkServers` | A silent node has no change | Unchanged. It is asked again before each fault and at the final read |
| `StepInjector.listEffects` | No effect | Unchanged. A step without an effect is not `zero_loss` |
| `TrialController.readPublishedMillis` | Position 0 | Unchanged. The ledger's and the workers' positions still apply |
