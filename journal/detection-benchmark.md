# Measuring what the faults detect

A night without loss says little unless the faults would expose a faulty database. Async replication is too easy a
control, so I seeded fifteen bugs. The aim was to catch each within 36,000 rounds, at a median of a tenth of the CPU time
of single-fault trials. Both aims were missed: 11 were caught, at a median ratio of at most 0.35.
The last section has the tables.

## Choosing the bugs

I committed the patches (1350b58) before I read the schedules. One later change made
`failed-primary-counts-as-fenced` compile. By reasoning, these candidates cannot lose a write with three nodes:

| Candidate | Why not |
|---|---|
| Only the replica, or only the primary, acknowledges before its fsync | A restarted node has no vote, so the election waits for the node that did fsync. |
| Replica offsets survive into a node's next term | The winner's log is at least as long as those offsets. |
| Any one replica satisfies the semi-sync quorum | A majority without the primary is both replicas. |

Patches keep switches out of production code, but break when it changes. CI applies them without fuzz in 0.1 s.
That check failed within the hour, when the order of an election's fences changed. I refreshed the patch's context and
did not measure again.

## Cost

I guessed 0.4 cores per trial at 4,000 writes/s and started fifteen on 8 cores. Their set-up took 55 s. Timers and JVM
starts dominate, not writes. With 1,000 writes/s, shorter timeouts, 0.85 cores per trial and staggered starts, a round
cost 12 core-seconds. So 36,000 real rounds would cost about 120 core-hours per bug, and I had 35 in all. The caps were
480 rounds, and 84 or 120 single faults. The control and the two state bugs stopped at 120 and 24.

The simulation takes about 50 ms per round, so it supplies the long runs. It agrees with the real trials on ten of the
eleven catches. It misses `fsync-covers-later-appends`, which real trials caught in 2 of 120 rounds, so a miss in
simulation does not prove a miss in a real night.

## What I learned

- I expected single faults to catch little. They caught seven bugs within twelve trials, where a tenth of the cost is out
  of reach: a round costs a third of a trial. For three of those, rounds cost 1.3 to 2.4 times as much.
- The gain is in the four bugs that single faults never caught, in 84 to 120 real trials or 3,600 simulated ones. Their
  ratios (below 0.04, 0.09, 0.12 and 0.56) are bounds that the caps set.
- Two bugs leave the log intact and damage the state. They rule out `zero_loss` in 9 of 12 trials, but give no count. I did
  not count that as a catch. I foresaw the failed read for `checkpoint-records-log-end` and kept it as an example.
- Two gaps in the schedules remained: a partition between the replicas before a promotion, and slow disks on all nodes
  before a power cut. Steps written for each lost writes in their first trial. I did not add them to the presets, because
  the presets' 300-round measurements would have needed repeating.

## Adding the two missing variants

Commit e9c4b8d added `replicas-partitioned` and `all-disks-slow`, after both bugs were seen and with their patches at hand.
The unbiased result stays 11 of 15. Everything above (1350b58) and every figure in fault-schedules.md (8172e60 and 0.1.0)
predates them. The last section has the new catches.

- The step file kills the new primary during the partition. The former primary then wins, and a correct database gets
  `unread_primary`. In the variant the partition ends by itself and the fault awaits an ack. A correct primary acknowledges
  only once a replica has a record of its term, so the round stays conclusive.
- A disk delay above the detection timeout causes a failover, and one above `load.timeout` stops the acks. The delay is
  therefore at most 0.3 of the shorter one. A burst fills the memtable sooner; its gain alone was not measured.
- I expected the simulation to catch the checkpoint bug at once. It missed it in 340 rounds of `cluster-power-cut`, while a
  real trial caught it twice in 10. A simulated checkpoint took as long as one fsync, and a real one delays three. After
  660fc24 corrected that model, the catch came after 1,632 failovers. That change also followed the bug.

Without a bug, `NightSimulationTest` gave:

| Nodes | Presets | `zero_loss` rounds | Seconds per round |
|---|---|--:|--:|
| 3, earlier disk model | All twelve | 960 of 960 | 13.6 to 22.3 |
| 3 | All twelve | 240 of 240 | 13.9 to 21.9 |
| 4 to 7 | `kill-9`, `split-brain`, `crash-restart`, `cluster-power-cut` | 638 of 640 | 13.8 to 19.7 |
| 2 | `cluster-power-cut` | 40 of 40 | 18.7 |

The other two rounds were `unread_primary`; I did not trace their variants. With two nodes only `cluster-power-cut` draws
anything new. There, `kill-9`, `power-cut` and `pause` had no conclusive round, because the quorum needs both nodes.
With `require_quorum: false`, `kill-9` and `cluster-power-cut` had none either (`no_failover`, 40 rounds each).

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### The bugs

Each bug is a patch to the built-in database or its failover manager, and its first
paragraph says what a loss needs. `build.py` compiles it into a copy of the distribution, so the product has no switch
for it. No patch knows about faults. CI checks that every patch applies.

A model chose the bugs from the database's source. It knew the presets' names and the kinds of fault, and had not read
the schedules. Every third name in alphabetical order is held out (†). No schedule has been tuned to a held-out bug.
No bug needs a wiped disk or more than three nodes.

### Results

Cost until the first catch. `>` means no catch: the figure is all that ran.

| Bug | Rounds: failovers | Core-seconds | With loss | Single faults: failovers | Core-seconds | With loss |
|---|--:|--:|--:|--:|--:|--:|
| `failed-primary-counts-as-fenced` | 1 | 18 | 13 of 120 | 1 | 51 | 2 of 23 |
| `ack-confirms-sent-offset` | 2 | 24 | 71 of 120 | 2 | 88 | 6 of 19 |
| `ack-from-earlier-term` † | 9 | 123 | 10 of 120 | 9 | 436 | 2 of 22 |
| `fsync-covers-later-appends` | 12 | 150 | 2 of 120 | > 120 | > 3,890 | 0 of 120 |
| `recovery-drops-last-batch` | 24 | 285 | 9 of 120 | 12 | 560 | 2 of 23 |
| `fence-keeps-replica-link` † | 22 | 297 | 3 of 120 | > 84 | > 3,290 | 0 of 84 |
| `promotion-discards-backlog` | 27 | 313 | 7 of 120 | 3 | 130 | 2 of 23 |
| `election-ranks-by-applied` | 27 | 354 | 6 of 120 | 3 | 176 | 2 of 23 |
| `election-ignores-term` † | 29 | 379 | 2 of 120 | > 84 | > 3,211 | 0 of 84 |
| `implicit-fallback-timeout` | 45 | 533 | 2 of 120 | 9 | 405 | 2 of 23 |
| `promotion-before-fence-reply` † | 126 | 1,809 | 2 of 440 | > 84 | > 3,233 | 0 of 84 |
| `checkpoint-records-log-end` | > 38 | > 1,227 | 0 of 38 | > 24 | > 1,063 | 0 of 24 |
| `rejoin-keeps-divergent-state` † | > 120 | > 1,648 | 0 of 120 | > 24 | > 1,105 | 0 of 24 |
| `commit-before-first-replica` | > 480 | > 4,976 | 0 of 480 | > 120 | > 3,853 | 0 of 120 |
| `ack-before-fsync-at-checkpoint` | > 480 | > 5,596 | 0 of 480 | > 120 | > 4,028 | 0 of 120 |
| No bug (`control`) | > 120 | > 1,343 | 0 of 120 | > 24 | > 980 | 0 of 24 |

These figures are one sample (seed 1) of commit 1350b58, on 8-vCPU AMD EPYC virtual machines near full load, whose speeds
can differ by a factor of 2. A first catch is a random event, so the share of failovers with loss is the steadier figure.

- A batch is one trial of each preset. Its trials count as running side by side, as in a night: round 1 of each, then
  round 2 of each. A trial's CPU time, over all its processes, is divided evenly among its rounds.
- Trials have 10 rounds instead of the night's 120. A round cost 12 core-seconds, and a single-fault trial 37.
  Both include JVM starts without a class data archive, which each build creates anew on each machine.
- Both schedules use the same build and a light load: 10 clients, 1,000 writes/s and a 1.5 s detection timeout. The two
  checkpoint bugs get 1,896-byte payloads, so that checkpoints are as frequent as in the night.
- Where a plain preset already exposes a bug, as `apply-lag` does, rounds can be slower: only some of their draws do.

### Bugs without a loss verdict

| Bug | What lossmeter reports |
|---|---|
| `rejoin-keeps-divergent-state` | 9 of 12 trials with rounds are inconclusive (`anomaly`). The missing writes are still in the log, so they raise only the upper bound. |
| `checkpoint-records-log-end` | 9 of 12 are invalid or inconclusive. The read fails, because the state does not have the row count that the node reports. |
| `commit-before-first-replica` | Nothing before e9c4b8d. No preset separated a new primary from its replicas before they connected. |
| `ack-before-fsync-at-checkpoint` | Nothing before e9c4b8d. No preset slowed all disks at once, so the nodes were rarely all in a checkpoint when they lost power. |

Single-fault trials reported `zero_loss` for all four. The last two do lose writes under faults written for them:

| Steps | Lost with the bug | Without it |
|---|--:|---|
| `isolated-new-primary.yaml` | 1,208 | 0, inconclusive (`unread_primary`) |
| `power-cut-in-checkpoint.yaml` | 885 | 0, `zero_loss` |

```sh
out/bugs/commit-before-first-replica/bin/lossmeter trial benchmarks/detection/isolated-new-primary.yaml --output out/isolated
```

### A whole night in simulation

The simulation runs the patched classes in virtual time, with the default timeouts and 100 writes/s.
It reaches the night's 36,000 rounds in about 30 core-minutes per bug. Its disks and links are models, and its
memtable holds only 1,000 bytes, so its rates are not those of real trials.

```sh
benchmarks/detection/simulate out/bugs 10 36000 control commit-before-first-replica   # rounds
benchmarks/detection/simulate out/bugs 1 3600 control commit-before-first-replica     # single faults
```

| Failovers until the first catch | Rounds | Single faults |
|---|--:|--:|
| `ack-confirms-sent-offset` | 2 | 4 |
| `election-ignores-term` † | 2 | > 3,600 |
| `election-ranks-by-applied`, `promotion-discards-backlog` | 8 | 8 |
| `failed-primary-counts-as-fenced` | 11 | 11 |
| `fence-keeps-replica-link` † | 42 | > 3,600 |
| `implicit-fallback-timeout` | 54 | 6 |
| `recovery-drops-last-batch` | 108 | 12 |
| `ack-from-earlier-term` † | 294 | 628 |
| `promotion-before-fence-reply` † | 460 | > 3,600 |
| `fsync-covers-later-appends` | none when stopped after about 22,000 | > 3,600 |
| `commit-before-first-replica`, `ack-before-fsync-at-checkpoint`, no bug | > 36,000 | > 3,600 |

The two bugs that damage only the state were not simulated.

### Variants added for two bugs

| Bug | Variant | Simulated failovers until the first catch | Real trial | The variant's rounds with loss | Lost writes |
|---|---|--:|---|--:|--:|
| `commit-before-first-replica` | `replicas-partitioned` | 2 | `kill-9`, seed 245 | 3 of 3 | 402 |
| `ack-before-fsync-at-checkpoint` | `all-disks-slow` | 1,632 | `cluster-power-cut`, seed 449 | 2 of 8 | 604 |

Each real trial had 10 rounds and the settings of `measure.py`, on 6 shared cores. Without the bug, all 20 rounds were
`zero_loss`. The seeds were selected for drawing the variants often. On average, 1 in 18 rounds of `kill-9` draws the first,
and 5 in 18 of `cluster-power-cut` the second. Neither has run at full rate.

The simulated figures include commit 660fc24, after which a slow disk delays each fsync of a checkpoint. Before it, 340
simulated rounds of `cluster-power-cut` missed the second bug.

## Catches by the campaign's answer, before and after the speed work

A catch is now any finding that rules out "yes", so each trial runs as a campaign. On `f3ad4ec4` that exposed a wrong answer: under
`checkpoint-records-log-end`, a round whose read failed counted as clean once the final read succeeded. 5 of its 12 trials ruled out
"yes" then, and 11 after the fix.

| Rounds with loss | `f3ad4ec4` | `3900d9f6`, with the speed work |
|---|---|---|
| Thirteen bugs, first batch, seed 1 | 125 of 1,462 | 125 of 1,475 |
| `promotion-before-fence-reply`, seed 2 | 1 of 280 | 1 of 140 |
| `ack-before-fsync-at-checkpoint`, seed 2 | 2 of 120 | 1 of 460 |
| The same with `--fault cluster-power-cut`, seed 3 | 7 of 120 | 8 of 120 |
| No bug | 0 of 360 | not run |

With seed 1, the two rare bugs had lost nothing in 280 rounds each when that run was stopped. The third row suggested that the
streamed flush had narrowed that bug's window; the fourth was run to check, and shows no difference.

## Before and after the smaller state

`simulate` with 10 rounds gave the same first catch on `e77c9385` and with the [new state format](state-size.md), for all twelve bugs that it can catch:
after 2, 4, 6, 8, 8, 11, 42, 54, 107, 134, 294 and 456 failovers.

At first neither build caught `recovery-drops-last-batch` in 2,040 rounds. The patch still applied, but no longer did what it says. Recovery had
learnt to recognize a complete last frame as corruption, so the node withheld its vote and every trial that restarted it ended as invalid. The patch now
misleads that check too. CI's check that a patch applies cannot find such a change; only running the benchmark does.

The two bugs that damage only the state ran in too few real trials to compare the builds, with five rounds each and 1,896-byte payloads. Both builds caught both.
`rejoin-keeps-divergent-state` ruled out "yes" in 1 of 2 trials on each, and `checkpoint-records-log-end` in 2 of 3 before and 1 of 3 after.
