# Campaign scheduling

The coordinator must fill anything from 2 cores to 1,000 machines without starving a trial, and account for every
trial once, whatever dies. All timings here come from a 32-core machine shared with other work (load average 30 to
275), so CPU times are more trustworthy than elapsed times.

## What a trial costs

The first model (62349b8) was reasoned from an echo benchmark: 0.1 core per process plus a cost per write. It gave a
4,000/s trial 0.9 cores and allowed 30 at once. A campaign of 31 small trials on the busy machine then needed 76
attempts: 42 ended `under_load` and 7 invalid. `metrics.json` showed why (semi-sync, `kill-9`; one run each, three in
the last row):

| Trial | CPU seconds | Cores during the load |
|---|---|---|
| 60,000/s, 400 clients, 60 s | 170 | 2.52 |
| 4,000/s, 40 clients, 60 s | 124 | 1.78 |
| 4,000/s, 10 s | 46 | 3.00 |
| The same, C1 compiler only | 34 | 1.83 |
| The same, after the agent's start-up work (C1 for small trials, class data archive) | 25 to 27 | 1.58 to 1.74 |

Two guesses were wrong. CPU is not proportional to the rate: timers, group commits and fsyncs take about 1.5 cores at
either rate. And a short trial needed more cores than a full one, because ten JVMs compile at once. The model now has
a fixed cost per role, a cost per write, and 1.2 CPU seconds per JVM spread over the trial.

The fixed cost shrinks under pressure, as batches grow: the 10 s trial also reached `zero_loss` on 2 cores. So too few
cores make a trial run alone, and only memory and disk cause a refusal.

No static model knows about slow cores or other programs, so each `under_load` attempt also lowers the concurrency by
one. Halving it was rejected because one bad machine in 1,000 would halve a night. This feedback is reasoned and
unit-tested; its effect on a real campaign has not been measured.

## Packing

The production placer, on 1,000 equal machines. Cells give trials placed, machines used, and machines over 90% of
their capacity. "Level" takes the fullest machine that stays under a multiple of the campaign's mean utilization.

| Cores: machine, database node, worker | Trials | Emptiest first | Level 1 | Level 1.25 | Fullest first |
|---|---|---|---|---|---|
| 1, 0.5, 0.25 | 300 | 228, 1,000, 99 | 285, 999, 0 | 300, 901, 898 | 300, 901, 898 |
| 2, 1.2, 0.5 | 300 | 217, 1,000, 87 | 272, 998, 0 | 300, 901, 897 | 300, 901, 897 |
| 2, 1.2, 0.5 | 100 | 100, 1,000, 0 | 100, 601, 0 | 100, 550, 0 | 100, 301, 297 |
| 2, 1.0, 0.3 | 300 | not run | 285, 998, 0 | 300, 901, 0 | 300, 901, 470 |
| 2, 0.69, 0.44 (the 60,000/s estimate) | 300 | not run | 300, 1,000, 0 | 300, 901, 0 | 300, 620, 617 |

Emptiest first scatters small processes until no machine can take a database node. Fullest first places everything,
but fills machines while hundreds idle. Level 1 (62349b8) was expected to get both and did not, because processes never
add up to exactly the mean. Level 1.25 placed as many trials as fullest first in all seven shapes tried. It is still a
heuristic, and a trial that it cannot place only waits.

## Recovery without a journal

A write-ahead journal in the coordinator was considered and not built: it cannot survive the loss of that disk, so a
second mechanism would be needed anyway. Instead each attempt's plan carries the campaign's identity, and the queue is
a function of the attempts found on disk and on the agents. Resuming and rebuilding are then the same code. The price
is that remote agents keep recordings until the run ends.

Real processes found two bugs that simulated agents had hidden:

- After `kill -9`, the resumed local campaign hung. The stored plan named the old agent's port, and the new agent had
  another. Every address now resolves to the one local agent.
- With 11 real agents, killing the one that ran the controller and the failover manager gave `no_primary`. No rerun
  cancels that, so one dead machine made the whole campaign inconclusive. It is now `harness_failed` when the machine of
  the manager or of a database node is unreachable and no external step targeted it.

## Threads

An attempt is blocking code on its own thread, and a request to its agents is one asynchronous fan-out. A single
event-driven state machine would save 300 mostly sleeping threads; it was not built, because the figures in
the last section leave nothing to gain. Failure detection counts missed heartbeats instead of elapsed time, so a
coordinator that was paused does not declare 1,000 machines lost.

## The launcher

Maven rewrites jars in place, and a campaign starts JVMs from them all night. `./lossmeter` therefore runs each build
from its own copy, named by a checksum of the sources and protected by a shared lock while in use.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Coordinator load

Measured on version 0.1.0 with 1,000 TLS agents in one JVM and 300 simulated trials at once, on a 32-core machine that other work had
saturated. The agents are the production service, but start no processes.

```sh
mvn -pl harness/system-tests -am test -Dtest=ManyAgentsTest -Dagents=1000 -Dsurefire.failIfNoSpecifiedTests=false
```

| Phase | Elapsed, three runs | Coordinator's cores | Threads at its end |
|---|---|---|---|
| Start and preflight | 12 to 16 s | 0.79 to 0.96 | 17 |
| Placing and starting 300 trials | 5 to 11 s | 0.65 to 0.94 | 318 |
| Monitoring | 20 s sample | 0.39 to 0.48 | 317 |
| Collecting, as the test ends the trials one by one | 61 to 104 s | 0.42 to 0.51 | 231 to 332 |

The first two phases are bursts of about 12 and 6 CPU seconds. On an idle machine they can take more than one core.
