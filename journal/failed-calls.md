# A failed call is not an empty result

## Problem

Continuations made invalid attempts a source of evidence. The code that collects them was older, and took a failed call for "nothing there". A failed
download [hid a loss](bugs/failed-segment-download-hides-loss.md), and so did [pruning](bugs/prune-all-deletes-uncollected-loss.md). In the other direction,
the mark that keeps a trial pending [outlived its reason](bugs/resume-leaves-trials-pending.md). The simulations replace this code with a model, so they
saw none of it.

## Decision

**One type.** A call for evidence throws the checked `FailedCallException`. It is no `IOException`, which most callers already pass on. A call to several agents
returns `Replies`, whose `requireValue` throws the same.

**One collector.** `CopyCollector` serves an attempt's end, a late collection and the inspection of another run's attempt. It puts each agent in one class:

| Class | Evidence |
|---|---|
| Delivered | It has stopped the attempt, has no recording, and every needed segment on its list is here |
| Empty | Its listing lacks the attempt. A refused poll is not enough |
| Failed | Any call failed, and it still answers heartbeats |
| None | It is lost, or still runs the attempt |

**One condition.** An attempt is collected if no agent has failed, and a ledger majority has delivered, or the machine of a controller that never moved, or every
agent has delivered or is empty. Otherwise the file `unobserved` in its directory stores those classes. That mark keeps the trial pending, the campaign
unsealed, the copies on the agents and their machines draining. Only a later collection clears it.

| Option that lost | Why |
|---|---|
| Wait at the attempt's end until every agent has delivered | One unreadable file would stop the continuation and hold its machines |
| Always require a ledger majority | A trial that loses two ledger machines for good could never be sealed |
| Count an empty agent towards the majority, as 0.4.0 did at the campaign's end | It may have lost its disk, and the other copy may be on the silent machine |
| Retry only at the campaign's end | A removed machine would drain for the rest of the night, and `status` would call finished trials pending |
| Retry by adopting the attempt again | That judges anew why it ended, from agents that have forgotten it |
| Retry by polling the attempt | Tried. A poll is a contact, so the ledger nodes of a partitioned attempt never stopped, and it stayed pending. The twin runs found that. The retry now reads listings |
| Remove `Replies.values()` | Not done. Its remaining callers need a majority or one positive reply, and the table lists them |

## Calls

| Call | A failure was | Now |
|---|---|---|
| The poll, `listSegments` and `fetchSegment` at an attempt's end | No segment | The agent has failed. Each transfer gets two tries |
| A damaged segment | No segment | The same, unless another agent delivers it |
| `readEvents` | No event | The same. A late collection adds an application's retraction, also to an attempt that `--resume` recorded without its agents |
| `readRetractions` without a ledger majority | No late ack | [Fails, after reading the surviving nodes](bugs/late-ack-read-without-majority.md) |
| `fetchRecording`, or the poll before it | An unresolved attempt, which could be sealed | Pending, and fetched again during the campaign and at its end |
| The listing at `--resume` without an inventory | No attempt, so a rerun replaced it | Local attempts are marked too |
| The second listing, after stopping stale attempts | That agent's copies were dropped | The first listing stays |
| The transfers of a late collection | Nothing new, and the mark was cleared | They set or keep the mark |
| `AttemptInspection` of an earlier campaign's segments | A clean attempt | No summary, so that campaign is uncollected |
| The listing of `data --prune-all` | Nothing runs there | Nothing is deleted there |
| The poll of the controller's agent at an interruption | The fault has not begun | [Remembered](bugs/interruption-during-pause-discards-rounds.md) |
| `prepareAttempt` on a spare | The spare is in use | [Tried again](bugs/slow-spare-never-replaces-ledger-node.md) |
| Checking for the mark in an unreadable directory | No mark | Marked |
| Transfers during an attempt | Repeated at the next poll | Unchanged. They conclude nothing |
| `probeLedgerMajority` | No majority | Unchanged. No round is kept, and no node is replaced |
| `publishAbort`, `requestStop`, `sendPlan`, `confirmExternalStep`, `awaitChange` | Ignored or repeated | Unchanged. The abort is durable here first, and the others repeat at each poll |
| `stopAttempt` | Ignored | Unchanged. An agent that still runs the attempt has not delivered |
| `fetchLogs`, `getDiskUsage`, `retainData`, `deleteProbeData` | Logged, or no bytes | Unchanged. No result depends on them. Without a size, a node's data directory is not kept for inspection |
| The listings and claims before a run starts | That agent runs nothing | Unchanged. A lost machine must not prevent a run, and a fenced coordinator's attempts stay in its manifest |
| Reading the state directory | No manifest | [Fixed](bugs/inaccessible-state-directory-gives-yes.md), also [for a malformed one](bugs/malformed-manifest-ignored.md) |
| `DamageCheck`, if the application's read fails | No missing probe | [The probes are judged alone](bugs/failed-application-read-skips-probes.md) |
| `DamageCheck`, if the node is down or refuses the read | No damage | Unchanged. It is the stated limit `damage-without-evidence` |
| `storeCampaignManifest` | Sent again later | Unchanged |
| `ClusterOwners`, the survey, the lookup of an ID | Counted against a majority | Unchanged |

## Invalid attempts

Every comparison of `counts()` with null, and of a verdict with `invalid`:

| Place | Finding |
|---|---|
| `MeasuredRates` | [Fixed](bugs/auto-rate-ignores-kept-rounds.md) |
| `CampaignSeal`, `CampaignManifests` (`recordingCount`), `CampaignRecovery` (sealed recordings) | [Fixed](bugs/seal-omits-kept-rounds.md) |
| `CampaignManifests` (`uncountedAttemptIds`) | Right, but [eviction and pruning](bugs/prune-all-deletes-uncollected-loss.md) ignored it |
| `WritesCommand` | [Fixed](bugs/writes-omits-lost-writes.md) |
| `DataRetention` | Fixed. An anomaly or a write only in the log, in a round of an invalid attempt, now keeps the nodes' data (`DataRetentionTest`) |
| `AttemptDirectory` (a missing limit on the kept rounds) | [Fixed](bugs/abort-stored-before-its-limits.md) |
| `AttemptRules`, `AttemptChain`, `CampaignTotals`, `RowPartRules` | Right. Each has a branch for the kept rounds and the rounds' findings |
| `Pooling`, `KnownFindings`, `AttemptDirectory` (revision), `CampaignSnapshot`, `CampaignCopy`, `Verification`, `CampaignRecovery` (late findings) | Right. They ask whether later evidence can still replace the result |
| `AttemptReader` | Right. Only a final read verifies a calibration |
| `ResultCheck`, `FindingTexts`, `CsvReport`, `ProgressPublisher`, `EvidenceView`, `TrialView`, `trialDetail.jte` | Right. They omit the counts of the whole attempt, which do not exist |
| `ApplicationRules`, `TrialMetrics`, `TrialDetail` | Unchanged, and incomplete. An invalid attempt has no application counts and no figures per write, and its page shows its last round. No verdict or answer reads them |

The controller's calls are listed [with its own change](repeat-instead-of-excuse.md#the-controllers-calls-whose-failure-could-become-nothing).

## Tests

`FailedCollectionTest` runs the real coordinator against the real agent service, with a scripted controller. Its twin runs have the same history with and without
a failed download, a failed listing or a partition that heals, and must give the same loss, exit code and seal. On 0.4.0, the twins without a failure passed, and the others failed.

These are named scenarios in real time. In the seeded twin runs, each attempt that ends without a recording is also collected by the production `CopyCollector` and `SegmentCopier`, from
the segments that its simulated agents hold. That happens without a failure, and with a failed listing or download, a truncated file, or a partition, on some agents or all. A collection that calls itself complete must have every
finding, and the one after the failure must equal the one without it. `ScenarioMutationTest` ignores a failed transfer, accepts too few copies, and never clears a failure, and each then fails. The first run [found a bug](bugs/truncated-segment-ends-collection.md).

The campaign and fleet simulations still model the collection. The mark's file, the seal and the download of a committed recording are covered only by the named scenarios.

## Costs

- An attempt that ends just after one of its machines fell silent is pending until that machine is lost, for about 18 s. The campaign's end waits up to 30 s for that.
- If a majority of the ledger's machines returns with empty disks and another machine of the attempt stays away, the trial is pending until the operator discards the attempt.
- The mark has content now. An empty one, of 0.4.0, means that no agent has delivered.
