# Simulating whole trials

## Problem

The released controller gave `zero_loss` with an idle primary, before a second promotion, after it had lifted a stall
early, and after a failback. Each was found by a step list that no test had tried. A real trial takes about 30 s. A
simulated one takes 10 ms of CPU (100,000 in 1,004 CPU seconds, build included).

## What the truth is

- **The final primary alone** misses two cases, so it is only the first invariant.
- **A failback** restores what the first successor lacked. The simulation therefore copies each node's log at its promotion.
  The first version also checked a deposed node that restarted as writable in its old term. That flagged 23 of 17,000
  seeds in which the promoted successor had every write, so such a node now counts only if it remains.
- **An effect that ends early** leaves a cluster that really lost nothing. The first check required a promotion after the
  last step, or the deadline. It flagged 68 of 17,000 seeds. In those examined, a request was delivered late or a promotion
  just preceded the step. Such a seed is now replayed with the controller cut off just before the lift, and fails only if a
  promotion follows.

The ledger is a model. Its own simulation costs 12 ms per seed, which would double the time. Mutations change settings,
requests, observations or reasons, so they need no switch in production code and no matching source text.

## What it found

| Defect | Effect | First seed |
|---|---|---|
| Two presets required another node, although the returned primary can be ahead | Safe trial inconclusive | 85 |
| A short load window that started late kept its length | False `zero_loss` | 7,536 |
| A takeover inside a power cut left a running node isolated | Second primary | 16,697 |
| A primary that lasted 41 ms fell between two polls | False `zero_loss` | 22,895 |
| A failback went unnoticed while the deposed successor stayed writable | False `zero_loss` | 29,782 |
| A stopped worker took the window's marker late | False `zero_loss` | 48,245 |
| The end of one apply stall lifted another on the same node | Weaker fault | 62,103 |
| One late ack from before the fault counted as a recovery | False `zero_loss` | 73,329 |

Seven of the eight lie beyond the 1,000 seeds of `mvn test`, so a change to the controller or the rules needs the long run.

## Wrong guesses

Removing one rule was expected to restore one old defect. Dropping `insufficient_acks` alone first failed at seed 3,062, and
a settle time of 100 ms alone broke the bounds at seed 3,100, because other rules cover most of the same trials. With those
rules bypassed too, the mutations fail at seeds 2 and 16.

The shared kernel keeps the ledger simulation's order of random draws, so its mutation tests needed no new seeds.

## Failing machines, sets of transactions and campaigns

100,000 clean seeds had missed four wrong answers: one lost ledger machine ended a trial, one stopped node spoiled every round,
rounds with an unread primary left the sample, and the restore repaired destroyed rows silently. The simulation had no agent that could
fail, no campaign, and only a database with a linear log. `RuleMutationTest` now puts each defect back into the source. Seeds 74, 288,
462 and 112 were the first to detect them. A seed costs about 60 ms (30,000 in 1,890 CPU seconds on an overloaded machine).

- **Failures follow stages, not times.** A read or a seal lasts milliseconds of a trial, so a failure starts at a drawn request of the controller.
- **The coordinator's decisions** moved into `AttemptSupervisor`, which has no I/O. A copy of them in the simulation would have tested nothing.
- **A lost ledger minority is compared with a second run** without the failure. All randomness comes from one generator, so any shift in timing
  gives another trial. A ledger machine's failure therefore draws no number, and a refused call takes as long as an answered one. Such runs must
  have equal verdicts in every scenario. A silent machine does shift the timing, so there only safe presets are compared.
- **The true loss** first counted every primary that acknowledged a write. That charged a deposed node that restarted beside its successor
  with that successor's acks, and such nodes were exempted. That was a wrong guess; see the review below.

| Defect | Effect | Seed |
|---|---|---|
| The running check of a round got only the promotions, so no round had settled | Attempts that lost a machine after a round were unresolved | 133 |
| A worker's machine was lost during a power cut, which left the nodes frozen | `no_primary` charged to the database | 623 |
| A former primary kept acknowledging after its successor's read, and then returned | "170, exact" for 219 | 899 |
| An election that served no client, then a switchover back | `zero_loss` without a failover | 517 |
| A primary restarted during the election and was the only one between two polls | "74, exact" for 78 | 3,405 |
| The same beside a successor that had lost power but still looked writable | "68, exact" for 335 | 27,851 |
| A successor that reached no worker resumed the clock without the gap | `zero_loss` after a short load window | 16,573 |

Two failures changed the truth instead, because no recorded observation tells the cases apart. A machine that pauses while the first step
is on its way counts as that step's start (seed 7,048). A failure just after the final read may count for the last round (seed 2,423).
A successor that served clients may also be elected again after the load has stopped, and then acknowledges nothing in that term (seed 25,638).

The controller's scripted tests moved here and share the kernel and the ledger. Their cluster, worker and agent stay scripted: the tests
need exact times, and states that the production nodes never reach.

## Review of the relaxed checks

A second model compared each relaxation with the design, and diagnosed the failures of the first 100,000 seeds.

| Relaxation | Decision |
|---|---|
| A primary that restarts beside its successor is no new primary | Withdrawn. Seed 4,716, one of the first 10,000, then found a defect |
| A machine failure during the first step counts as its start | Narrowed to pauses; every other failure is recorded |
| Rows that vanish without a failover may be lost | Narrowed to rows that were absent from a node when it was read |
| Bounds need not be exact for a replaced primary | Narrowed: the round must name `unread_primary` |
| Nor for rows that are only in the log | Kept: the design requires those bounds |
| A failure after the final read may affect the last round | Kept: it can only take a clean round away |
| A re-elected successor needs acks in one term | Kept: the design asks for acks of the node |
| A disturbed round ends on its latest primary | Kept: a frozen deposed node is no new primary. Seed 60,708 extended it to the state saved at a second failure |
| A silent ledger machine is compared only under safe presets | Kept: other verdicts depend on timing |

| Defect | Effect | Seeds |
|---|---|---|
| After a gap, a stale primary that replied first looked like the only one, and was read | Its successor's writes were lost | 50,205, 56,685, 60,691, 88,111 |
| The clock started well after the workers, and a short first window omitted their outage | `zero_loss` with 58% of the load | 68,983, 69,373 |
| A primary restarted 9 ms after its successor's promotion, and was seen first | At most 108 for 139 | 4,716 |
| A refusing agent ended the attempt before an earlier, silent one counted as lost | A round was charged to the database | 91,118 |
| A `wipe` whose controller died before sending it explained a crash's damage | The round left the sample | 86,482 |
| A primary served beside its successor, and then outlasted it in a tenure without acks | At most 691 for 897 | 91,533 |
| A former primary was read while its successor was only stopped, or cut off from the controller | Writes of the new primary were lost | 4,711, 96,465 |
| A node without power still looked writable when its successor died | "286 to 294" for 286 | 13,636 |
| A ledger stall at the end of a restore lay outside a short load window | `zero_loss` with 80% of the load | 11,498 |

Seeds 40,116 and 99,074 changed the truth. The successor died, and its predecessor served as the only primary without the
successor's acks. No query returned them, so they are lost, but the truth knew only promotions.

Seed 113,474 changed it too: a first step that was never sent stayed pending, so a pause in the next round counted as that round's fault.

Seed 124,540 still fails `UNDISTURBED_COUNT_IS_EXACT`, with bounds of 4 to 568. The old primary acknowledged writes while its polls
timed out, and next replied as a replica, so no observation shows that those acks belong to its first tenure. The bounds are too wide,
which can only withhold a "yes". Narrowing them needs a proof that the node was not promoted again in between.

## Seeds that guided no fix

Seeds 1 to 100,000 pass, but their failures had guided the fixes. Six of the next 100,000 failed on `330a84d5`.

| Seeds | Invariant | State |
|---|---|---|
| 113474 | `ZERO_LOSS_NEEDS_LOAD` | The simulation's truth was wrong, and is corrected |
| 124540, 132805, 153341 | `UNDISTURBED_COUNT_IS_EXACT` | Open. The verdict is `loss`, with bounds that are wider than needed |
| 128490 | `EFFECT_LASTS_UNTIL_REACTION` | Open. The round is `fault_missed`, without loss |
| 135663 | `TRUE_LOSS_STAYS_IN_SAMPLE` | Open, see below |

In 135663 the manager's machine is lost in round 2, so the old primary is never demoted, and that node is read. The round is
published as `not_settled` with bounds of 0 to 0, although the successor lacked 1,028 acks. The attempt is invalid and the machine's
loss excuses that round. Round 1's loss still makes the answer "no". Whether the failure "prevented the read" here is undecided.

## Fresh seeds of 0.3.0

About 190,000 trial seeds between 3,000,000 and 3,230,000, and 6,300 campaign seeds from 100,000, ran on successive builds, at up to 19 trials or 3 campaigns per CPU second. Seven failed.
Three were defects of the controller: [3,194,743](bugs/short-window-after-harness-stall.md), [3,158,498](bugs/lost-successor-machine.md) and [campaign 100,295](bugs/clock-offsets-after-move.md). Three were [errors of the simulation](bugs/simulation-exemptions.md),
and in 3,060,386 the truth had not yet seen a promotion when the same event executed a write.

On b054a3d7, 5,000 campaign seeds from 110,000 passed, and five of 200,000 trial seeds from 3,300,000 failed. All five were defects of the system, and are fixed:
[3,355,248](bugs/pause-during-step-delivery.md), [3,480,638](bugs/pause-across-step-marker.md), [3,386,723 and 3,416,958](bugs/uncovered-log-only.md), and [3,399,263](bugs/findings-without-events.md).
Only 3,000 fresh seeds, from 5,000,000, ran after those fixes.

## Fresh seeds after the continuations

Each batch ran on the build with the fixes before it, and stopped when a failure led to another fix.

| First seed | Campaigns | Failed | Trials | Failed |
|---|--:|--:|--:|--:|
| 40,000,000 and up | 6,896 | 6 | 4,372 | 0 |
| 41,000,000 and 41,500,000 | 5,000 | 1 | 23,205 | 1 |
| 42,000,000 | 3,206 | 0 | 7,702 | 1 |
| 43,000,000 and 43,500,000 | 5,000 | 1 | 26,296 | 0 |

Two of the ten failures were a clean round that should not have counted, both after a [lost restore](bugs/evidence-after-last-segment.md). Campaign seeds
found more per CPU second than trial seeds, because 70% of their attempts lose a machine.

200,000 trial seeds did not fit. A thread runs 5 to 9 a second, and the profile is flat: the repeated run without failures takes 11%, and the
coordinator's deadline 7%.

Two regression checks failed on a tmpfs and passed on a disk. MariaDB maps its redo log into memory there, so SIGKILL damages nothing.

## Fresh seeds of 0.4.0

No seed of these three runs guided a fix, and none violated an invariant. The second and third follow the last change to the rules and the controller.

| Commit | First seed | Trial seeds | Campaign seeds |
|---|--:|--:|--:|
| 6ce0ac26 | 47,000,000 | 13,999 | 379 |
| 29421526 | 47,100,000 | 68,658 | 1,894 |
| 83e2bbb5 | 48,000,000 | 132,000 | 3,300 |

The second run's trials were 28,496 `zero_loss`, 8,022 `loss`, 24,329 `inconclusive` and 7,811 `invalid`. Its campaigns answered `yes` 1,010 times, `no` 313 times and
`not_yet` 571 times. The third run's trials were 54,996 `zero_loss`, 15,191 `loss`, 46,715 `inconclusive` and 15,098 `invalid`, and its answers 1,728 `yes`, 560 `no` and 1,012 `not_yet`.
Together they have 200,658 trial and 5,194 campaign seeds. A small program called `runSeed` directly, at about 230 seeds/s on 28 cores.
