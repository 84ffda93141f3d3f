# The end of a campaign

## Problem

In a run of the night's 313 trials, the slowest fault was queued last, two trials were rerun whole after 12 and 15 of their 20 rounds, and under `double-failure`
a quarter of the writes followed the last round.

## The order of the trials

| Option | Result |
|---|---|
| All trials longest first | Not built. A deadline would leave the short faults with one trial each, and their losses would be found last |
| Sort once the queue is at most twice the running trials | Not built. Nothing runs when the first wave is chosen, and the night has fewer than two waves |
| Sort the trials that fill the machines for twice the longest duration | Chosen (`StartOrder`). Each row's first trial still precedes all repeats |

These are the dry run's durations of `examples/night.yaml` on one large machine, limited by `--parallel`. They come from its simulation; no night has run in the new order.

| Trials at once | 300 | 254 | 150 | 100 | 43 |
|---|--:|--:|--:|--:|--:|
| The plan's order | 1:22 | 2:13 | 2:35 | 3:49 | 7:58 |
| Longest first at the end | 1:18 | 1:52 | 2:13 | 3:16 | 7:39 |

The dry run's line "Needed to finish" still assumes the plan's order, so it may ask for a few trials too many.

## The estimate of an outage

We had guessed that the estimate ignored outages. It had their waits, but not the restarts and the election. It now adds 1.2 s for each restart after the fault, and 0.5 s to the detection timeout.
Both constants were fitted to the [first night](where-the-time-goes.md), so the first two rows are no test of them.

| Trial | Estimate before | Now | Measured |
|---|--:|--:|---|
| The night's `double-failure` | 72:48 | 77:34 | A median load of 77.5 minutes |
| The night's `cluster-power-cut` | 68:38 | 74:02 | 72 to 78 minutes for these two faults |
| `double-failure`, 54,000 writes at 300/s, 8 rounds, once | | 4:35 | 4:47 |

## Rounds in a prolonged load

`load.writes` makes up for skipped slots, but the rounds kept their planned times. A round is now postponed by the time of the writes that are missing so far. That is the lesser of the skipped
slots and the shortfall of sent writes: bursts make up for some slots, and a replacement controller that has not heard from a worker must not take its writes for missing. The postponement is at most the load's configured duration.

In the short trial above, outages skipped a third of the schedule. Its last round came after 89% of the writes; seven eighths are planned.

A [reduced rate](round-length.md) skips no slot and postpones nothing, because larger tables would lengthen the next read. A database that sustains less than a third of the rate can now keep such a load
running for three times its configured duration, instead of two.

## Rounds that end early

Only a failed machine or an interruption led to a [continuation](continuations.md). A machine that merely pauses causes a failover between two rounds, which ends them without either.

| Option | Result |
|---|---|
| Continue without using a rerun, as after a failed machine | Rejected. A cluster that never survives three rounds would finish on 40 fresh clusters and exit with 0 |
| Continue, and count it against `max_reruns` | Chosen. A trial has no more attempts than before |

An attempt with a loss or an unresolved round is not continued, and neither is one whose inconclusive rounds already break the 90% rule. In a real campaign, a primary that was stopped for 5 s
before round 5 of 8 led to a second attempt of four rounds. Each round counted once, and `verify` passed.

## The night's scripts

`extract_attempts.py` now takes an attempt's start from its directory's birth time, because `--resume` writes `attempt.json` again. It counts the phases back from the collection with monotonic durations.
For three attempts, those times were within 1.6 s of the controllers' logs. No clock was made to jump. If the coordinator was down when an attempt ended, that attempt's phases are late by the rest of the outage.
