# Health per machine

## Problem

With one slow machine of seven, 0.3.0 finished 3 trials in 310 s, and 12 with that machine switched off. The slow machine was always
idle first, so it got every rerun, and each degraded attempt lowered the whole campaign's concurrency by one.

## Options

| Option | Decision |
|---|---|
| Keep the campaign-wide limit, and only steer reruns | Rejected by reasoning: new trials would still fail on the slow machine and lower the limit. Each machine's own `utilizationLimit` already covers overload |
| Leave a slow machine out of the placer's list | Rejected by reasoning. The list decides a trial's failure domains, so with three machines two ledger nodes would share one. If all were slow, nothing would run |
| Let the placer avoid machines only if the rest gives the same failure domains | Built. One machine, a small inventory and a fleet-wide incident need no special case |
| Retry a slow machine as soon as its backoff ends | Rejected by reasoning: under `--parallel` each retry takes a slot from a healthy machine. It is retried only with a trial that fits nowhere else, which costs no capacity |
| Store the health for a restarted coordinator | Not built. Learning it again costs one short attempt per slow machine, and no rerun |

## What the simulation found

The first version kept a rerun off its own earlier machines only. That passed with 100 machines, of which one was slow from the start. With
1,000 machines and ten such, the slow ones were the only idle ones for an hour, and their reruns swapped them until they had no attempt left.
About 3,000 of 360,000 rounds never ran. A rerun now avoids every machine on probation, and new trials pass it to do the retrying. If most
machines are on probation, as after a network incident, there may be no new trial, so the rule is then off.

A machine that turns slow in round 10 of 120 would run the rest `under_load`, and the trial would then repeat in full. Three such rounds in a
row now end the attempt. With the current round that excludes four, so a trial of 40 rounds or more still has its 90%.

The first version looked for `under_load` in the running attempt's findings. It passed the unit test and the simulation, which both made up
those findings, and never fired on real processes: findings omit the load rules. The checker now lists the rounds with too few offered writes.

| 3,000 trials of 120 rounds on 1,000 machines | Virtual seconds | Attempts | Excluded rounds | Unresolved |
|---|---|---|---|---|
| No failure | 13,515 | 3,000 | 0 | 0 |
| 20 lost, 20 slow, coordinator killed twice, seed 0 | 13,563 | 3,025 | 28 | 0 |
| Seed 1 | 13,751 | 3,038 | 36 | 0 |
| Seed 2 | 13,599 | 3,027 | 36 | 0 |

874 trials run at once, so the fourth wave is less than half full and absorbs the lost capacity. A plan that just fills its last wave
would need a fifth. Simulating all 120 rounds of an attempt took tens of seconds each, so only the rounds around a loss are simulated.

## Editing the inventory

- A prefix of a YAML list is a valid list, so an edit counts after two equal reads. That is only a filter. The protection is that removal
  never stops an attempt, and that a removed agent stays in the list of those that a seal must have heard from.
- A spare that someone has just tried with `trial` has a higher fencing generation than the running campaign, and its first heartbeat would
  have stopped the whole campaign. Raising the campaign's generation instead would let a fenced coordinator take its agents back. So an added
  agent gets one atomic request, `joinRun`, which it refuses while it serves another run.

## One slow machine of seven

Real processes, three trials of four rounds at once for 300 s, on four cores of a saturated machine. One agent's workers and database nodes ran
100 ms of every 500 ms. That machine got one of the ten attempts that ended, which took 64 s of the three slots' 860 s. Three attempts ran in 26 of
the 29 samples after the start, and two in the others. Six trials finished, because three attempts on other machines had an `under_load` round.
Those machines were then called slow for a minute: in a trial of four rounds, one such round already needs a rerun. The run without the slow
machine was not repeated under this load.
