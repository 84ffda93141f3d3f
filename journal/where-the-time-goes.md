# Where the night's time goes

[The full night under machine faults](night-under-faults.md) has the current figures.

## Questions that need many machines

A 32-core machine holds five full trials, so it cannot show these:

1. How long does the whole night take when all 300 trials run at once, how long is its tail, and which machines make it?
2. Do format 8, continuations and ledger replacement hold with 900 ledger nodes, real links and machines that vanish?

The smallest cluster that answers them runs every trial at once. A rehearsal of ten minutes on a few machines first finds the densest
packing that keeps the rounds conclusive.

## The rehearsal

Twelve trials of 20 million writes and 12 rounds ran on `e77c9385`: two on each of four 3-core machines, three on a 4-core machine and one on
a 2-core machine, with the ledger nodes on three more. The shared machines were 67 to 82% busy, and 142 of 144 rounds were conclusive. Both
others were first rounds on one machine, where the harness delayed a step while the JVMs compiled. The night therefore runs two trials per
3-core machine, which costs about 710 core-hours instead of 900.

## The night on `e77c9385`

The unedited `examples/night.yaml` ran once, all trials at once, on 158 three-core machines for the trials, 46 two-core machines for the ledger and
a four-core coordinator, with clocks 5 to 50 ms off. That build admitted one full trial per agent by its disk estimate, so each trial machine ran
two agents. The ledger machines had the build's own density, 21 nodes. The machines were virtual, and their traffic passed through tunnels that
used their own cores. They were released in groups as they drained, and cost about 780 core-hours.

A ledger machine was destroyed in minute 17 and a trial machine in minute 19. One machine was slowed in minute 20, one cut off for two minutes in
minute 21, and the coordinator was killed and resumed in minute 25. One more machine vanished in minute 35. The speed work of the following commits
began from the earlier single-machine profile while this night ran, and was redirected by its first five minutes.

`benchmarks/night` has the scripts: `start-agent` on each machine, `install` and `start-coordinator` on the coordinator, and afterwards
`extract_attempts.py` and `print_time_table.py`.

### Time against the limit

| | Minutes | How it is counted |
|---|--:|---|
| **Measured** | **94.7** | From the campaign's start to its report; 1.7 times the limit |
| **Limit** | **55.6** | 200 million writes at the prescribed 60,000/s. No hardware shortens that |
| Limit with the outages | 77.5 | The median load of `double-failure`, whose outages skip 29% of the schedule, which is then made up |
| CPU roofline | 24.4 | 57.2 billion writes at 14.5 µs on 566 cores. The trials used a median of 22.2 µs |

288 of the 300 trials finished. The others, and one control, used up their reruns in the first six minutes, so the answer was `not_yet` (1.08%).
34,459 of 34,568 rounds were conclusive (99.68%), none with loss and none unresolved, and the calibration was exact (316 of 316).
`verify` matched all 460 recordings in 146 s on the coordinator. Its report is `benchmarks/results/night.md` as of `045c8f67`.

### Phases

A machine has finished a phase when the last attempts of its trials have. Set-up therefore includes reruns and continuations; half of the first attempts
that began their load did so within 1.1 minutes, and 90% within 2.3.

| Phase, in minutes from the start | Half of the machines | 90% | The last | Tail |
|---|--:|--:|--:|--:|
| Set-up | 2.3 | 17.8 | 38.7 | 20.9 |
| Load and rounds | 63.3 | 80.0 | 93.8 | 13.8 |
| Final read | 63.6 | 80.1 | 93.9 | 13.8 |
| Collection | 63.8 | 80.2 | 94.0 | 13.8 |

| Single requests, in ms: the median worker (the worst) | p50 | p99 |
|---|--:|--:|
| A write, including those during faults | 30 (76) | 803 (3,178) |
| An ack until the ledger has committed it | 11 (15) | 79 (255) |

Between faults, a write took 27 ms, and 93 ms at p99.

### What the machines did until 90% had finished

These are the kernel's counters, sampled every 5 s until a machine was released. "Packets" is interrupt time. System calls include the sending and
receiving side of TCP, and the file system, which the counters do not separate.

| Machines | Computing | System calls | Packets | Waiting for the disk | Waiting for the host | Idle |
|---|--:|--:|--:|--:|--:|--:|
| 159 with trials | 28.0% | 20.8% | 10.0% | 0.7% | 2.7% | 37.8% |
| 45 with ledger nodes | 12.8% | 30.2% | 6.9% | 3.6% | 5.3% | 41.1% |
| Coordinator | 40.2% | 8.5% | 1.9% | 0.2% | 5.3% | 43.9% |

Idle machines waited for the load's next 1 ms tick or for a failover, or had finished. By the controllers' logs, a trial spent 45% of its load writing
between rounds, 26% in fault steps and waiting for the failover, 15% settling, 8% reading and 6% restoring. The load continues through all of those.

### Why the last were last

Eighteen trials finished after minute 80.2.

| Trials | Cause |
|--:|---|
| 7 | **A fault.** They lost their ledger majority in minute 17 and began again. The very last was one of those, under `double-failure` |
| 8 | **More work on a slower machine.** `double-failure` and `cluster-power-cut` need 72 to 78 minutes of load. These first attempts also used 25 to 32 µs per write |
| 3 | **More work and a late start.** They ran `double-failure` as reruns of the first six minutes |

No trial waited for another.

## What broke at the limit

| Failure | Cause | Change |
|---|---|---|
| 127 attempts became invalid in the first six minutes | Each ledger machine warmed up 21 JVMs at once and had no idle time for over three minutes. Each rerun added three more starts to the same machines | [Shared ledger JVMs](ledger-hosts.md), and [paced starts](measured-admission.md). A ledger that fails before the first fault uses no rerun |
| One destroyed ledger machine made 17 of its 20 attempts invalid | All replacements copied from the same two survivors at once | [Replacement in turn](ledger-replacement.md#many-attempts-at-once) |
| The coordinator used two cores, and `--resume` took ten minutes to adopt all attempts | It decoded each segment three times, and judged every running attempt again from its first round before it adopted the next | Segments are decoded once, and adoption comes first. Not measured again at this size |
| A lost trial machine took about 200 s until its continuation began | The controller's successor waited 60 s for the lost worker, and the coordinator then took 110 s to collect the attempt | None |

Of the 97 inconclusive rounds in the 288 last attempts, 51 were among their first ten. Ten had a link delay towards a former primary that carried no byte.

## Two repeats on `f5cdc453`

After the first two changes, 24 full-size trials with the controls ran on 14 three-core machines and three ledger machines with two cores each, with one
agent per machine and the default admission. This is a twelfth of the night, because a second whole one would have cost too many core-hours.

| | `e77c9385` | `f5cdc453` |
|---|---|---|
| Attempts that became invalid at their start | 127, for 313 trials | 0, for 37 trials |
| Attempts that a destroyed ledger machine made invalid | 17 of 20 | 0 of 21; the last replacement began 46 s after the first |
| Inconclusive rounds | 109 of 34,568 | 1 of 2,869 |
| Disk of a full trial | A median of 9.5 GB | 7.8 to 9.0 GB |
| CPU per write | A median of 22.2 µs | 21.0 to 23.8 µs |

The run was ended after 62 minutes, when 13 trials had their verdicts and the others had finished all but 11 of their rounds. Disk and CPU are those of the 13, which
lack the five faults with the longest outages. They show no gain in CPU on these machines.

Pacing has a price: the last full trial began seven minutes after the first, because it also waited for a control's machine.

## Four repeats on `045c8f67`

Questions that one machine cannot answer: with the paced starts, the shared ledger JVMs and the faster `--resume` together, does a campaign of full-size
trials run to its report through all five machine faults, with every planned round accounted for once? How long is its tail, and does `verify` pass on
another machine?

155 core-hours remained, and the whole night needs about 750. Five repeats of each fault would need all of them with no margin for a continuation, so this
runs four: 48 full-size trials with the controls and the calibration, on 101 cores.

The machines were 27 with three cores, 9 with two and a two-core coordinator, one agent each, with the default admission. Placement gave six of the two-core machines to the
ledger and a trial to each of the other three. A ledger machine was destroyed in minute 9 and a trial machine in minute 11. Nine busy loops slowed one machine from minute 12 to 18,
one was cut off from minute 13 to 15, and the coordinator was killed in minute 18 and resumed 30 s later. Fifteen drained machines were released in minute 68. The run cost 123 core-hours.

| | Minutes | How it is counted |
|---|--:|---|
| **Measured** | **79.4** | From the campaign's start to its report; 1.43 times the limit, where the night on `e77c9385` took 1.7 |
| **Limit** | **55.6** | 200 million writes at 60,000/s |
| Limit with the outages | 73.1 | The median load of `double-failure` |
| CPU roofline | 23.4 | 9.6 billion writes at 14.5 µs on 99 cores. The trials used a median of 20.8 µs |

| Phase, in minutes from the start | Half of the machines | 90% | The last | Tail |
|---|--:|--:|--:|--:|
| Set-up, including continuations | 3.6 | 12.4 | 14.4 | 2.0 |
| Load and rounds | 63.8 | 75.5 | 78.9 | 3.5 |
| Final read | 64.0 | 75.6 | 79.0 | 3.4 |
| Collection | 64.1 | 75.7 | 79.1 | 3.4 |

| Single requests, in ms: the median worker (the worst) | p50 | p99 |
|---|--:|--:|
| A write, including those during faults | 24 (32) | 567 (1,819) |
| An ack until the ledger has committed it | 8 (12) | 41 (90) |

| Machines, until 90% had finished or they were released | Computing | System calls | Packets | Waiting for the disk | Waiting for the host | Idle |
|---|--:|--:|--:|--:|--:|--:|
| 29 with trials | 20.4% | 16.7% | 8.4% | 1.2% | 2.8% | 50.4% |
| 5 with ledger nodes | 6.4% | 18.1% | 4.5% | 3.5% | 5.2% | 62.2% |
| Coordinator | 11.4% | 7.0% | 1.2% | 0.2% | 9.1% | 71.1% |

Idle machines waited for the load's next tick or a failover, had finished, or held one trial where two fit, as spares for the injected failures. A trial spent 54% of its load
writing between rounds, 24% in fault steps and waiting for the failover, 15% settling, 4% reading and 4% restoring.

**Why the last were last: more work.** Both trials of the tail were first attempts under `double-failure`, whose outages skip a quarter of the schedule. They began their loads in
minutes 2.8 and 4.7. No injected failure reached the tail, and no trial waited for another.

| | 300 trials on `e77c9385` | 48 on `045c8f67` |
|---|---|---|
| Trials that finished | 288 | 48 |
| Attempts that became invalid at their start | 127 | 0 |
| Attempts that a destroyed ledger machine made invalid | 17 of 20 | 0 of 15; the last replacement began 31 s after the first |
| From a trial machine's loss to its collected attempts | About 200 s | 105 s |
| `--resume` until all attempts were adopted | Ten minutes | 24 s |
| The coordinator's cores | 2 | 0.2, and 1.2 just after `--resume` |
| Inconclusive rounds | 109 of 34,568 | 7 of 5,760 |

The sizes differ by a factor of six, so the coordinator's rows do not show how it would behave with 300 trials. Of the seven inconclusive rounds, three had a step that the harness delayed by
0.5 to 0.6 s, three had too little load, and in one no write was seen to reach the primary for 0.9 s. The slowed machine's two trials had one of them. The cut-off of two minutes cost as much as
a destroyed machine: both of its attempts were continued elsewhere.

## What stands in the way

The pace of the load is the limit, and the outages that the faults cause add 18 minutes to the slowest fault. Starting the two slow faults first would have saved at most three minutes.
Faster code buys fewer machines instead of a shorter night. Disk decides that now: a trial stores [8 to 9 GB](state-size.md), so a machine with 25 GB holds two, and leaves half of three cores idle.
