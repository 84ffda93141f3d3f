# Measuring what the faults detect

A night without loss says little unless the faults would expose a faulty database. Async replication is too easy a
control, so I seeded fifteen bugs. The aim was to catch each within 36,000 rounds, at a median of a tenth of the CPU time
of single-fault trials. Both aims were missed: 11 were caught, at a median ratio of at most 0.35.
[docs/detection.md](../docs/detection.md) has the tables.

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
  the presets' 300-round measurements would have needed repeating, and the budget was spent.

## Adding the two missing variants

Commit e9c4b8d added `replicas-partitioned` and `all-disks-slow`, after both bugs were seen and with their patches at hand.
The unbiased result stays 11 of 15. Everything above (1350b58) and every figure in docs/faults.md (8172e60 and 0.1.0)
predates them. docs/detection.md has the new catches.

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
