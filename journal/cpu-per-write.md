# CPU per write

## Problem

The target is 1.45 times a bare echo pair. The first benchmark round gave 69.1 µs per write against
29.1 µs, a ratio of 2.37. With 8 connections it was still 54.3 µs against 7.0 µs, so most of the
cost did not depend on the client sockets. A trial at 2,000 writes/s used two whole cores, which
pointed at fixed costs: wake-ups and fsyncs.

## The baseline

The baseline is commit `e9c19b65ae0ef5641ea16f229ba329b16eaff15a`. The figures below are from a
build a few minutes older, before the system tests were added. 400 clients, 60,000 writes/s, 60 s,
`replica-lag`, the three trials at once on a busy 32-core machine:

| Mode | Verdict | Acknowledged | Lost | Uncovered |
|---|---|--:|--:|--:|
| async | `loss` | 3,415,952 | 116,309 | 0 |
| semi-sync | `zero_loss` | 3,280,639 | 0 | 0 |
| sync | `zero_loss` | 3,284,452 | 0 | 0 |

Semi-sync used 52.7 µs per write (database 22.7, workers 18.0, ledger 7.1, agent 3.7, the rest 1.1)
and gave its verdict 1.5 s after the load.

## What was tried

All on 8-core virtual machines, in µs per write over all processes. The same build cost 47 µs on one
machine and 69 µs on another, and one machine drifted by 20% within minutes. The first experiments
ran one after the other, 30 or 40 s each with JIT warm-up included, so small differences in them are
noise.

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| Group commit 2 to 5 ms (one run) | 47.4 | 40.6 | |
| Group commit 2 to 10 ms (one run) | 47.4 | 38.4 | yes, then 20 ms |
| Ledger batch 10 to 5 ms (ledger share, one run) | 7.7 | 12.1 | no |
| Ledger batch 10 to 20 ms (ledger share, one run) | 7.7 | 5.3 | no: p99 from ack to commit rose from 17.5 to 28.3 ms, so 15 ms was chosen |
| Worker sleeps between ticks instead of blocking on its sockets (worker share) | 22.3, 16.9, 22.2 | 20.6, 13.9, 21.1 | yes |
| Primary sleeps until its group commit, at 2 ms (database share) | 31.8, 22.9, 34.2 | 29.9, 24.7, 33.1 | no gain: a commit is nearly always outstanding |
| The same at 10 ms (database share) | 22.0, 22.1, 25.0 | 19.8, 23.7, 21.5 | yes, though one of three runs was worse |

The later experiments ran both versions at the same time on four cores each, swapping the cores
between runs, and measured seconds 35 to 45. That removed most of the drift.

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| Transparent huge pages | 41.6, 43.1, 45.7 | 41.3, 42.9, 43.5 | no |
| Optimizing compiler in the ledger nodes | 42.9, 43.1, 42.2 | 46.4, 44.7, 44.7 | no: it was still compiling, so a 56-minute trial may differ |
| Worker tick 1 to 2 ms | 35.6, 37.2, 37.1 | 36.0, 33.8, 35.0 | no: the load becomes burstier than the reference's |
| Group commit 10 to 20 ms | 39.6, 36.8, 38.7 | 34.0, 31.5, 31.5 | yes |

## Wrong guesses

- Sleeping between ticks was expected to remove a third of the cost. It removed about 5%. A profile
  showed no hot spot: the kernel's TCP path was 43% of all samples, spread over many functions.
- The database's cost per row looked like TLB misses, but huge pages changed nothing measurable.

## What remains

The primary sleeps only while no commit is outstanding, so the time between replication and ack,
which decides what async loses, is unchanged. The longer group commit costs about 15 ms of write
latency, and a closed-loop client gets at most 50 writes/s per connection.

Workers slower than 15,000 writes/s tick every 2 to 5 ms. That was reasoned from the cost of a
wake-up and not measured by itself.

## Shared connections

Eight shared connections cost 0.67 times a connection per client, and the requirement is 0.5. The
sockets account for about 12 µs of the difference, so the rest had to fall from 19 µs to under 12.

Per-thread scheduler statistics showed 6,000 wake-ups a second at about 140 µs each. No function had
more than 4% of the samples: a thread that slept for milliseconds starts with cold caches and TLB.
JIT compilation was still running after a minute, because code that runs 50 times a second needs
minutes to reach its thresholds.

Four variants ran at once on three or four cores each of a 32-core machine, in three rounds, with 8
connections. Figures are µs per write for the whole load, warm-up included. The first five rows are
75 s trials and the others 180 s, with the cores rotated. The rows that name a share were in one
build, and are told apart by the process that they affect.

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| Long poll instead of ten status requests a second (agent's share) | 2.06, 1.98, 2.12 | 1.35, 1.31, 1.43 | yes |
| Ledger heartbeats every 200 ms, `f9fcc92` (ledger's share) | 3.35, 3.34, 3.92 | 3.20, 3.23, 3.80 | no: a coarser bound on contact gaps for 0.1 µs |
| Worker tick 1 to 5 ms (workers' share) | 6.47, 5.87, 6.58 | 4.28, 3.63, 4.04 | see below |
| Transparent huge pages | 16.5, 15.9, 17.2 | 15.9, 15.2, 16.5 | yes |
| Netty's pooled allocator | 16.5, 15.9, 17.2 | 16.7, 16.2, 17.1 | no |
| Optimizing compiler in the ledger nodes | 11.4, 12.2, 11.3 | 11.3, 12.2, 11.4 | from 3 minutes on; one 7-minute run gave 11.4 and 10.9 |
| Compile thresholds times 0.2 | 11.3, 12.2, 11.4 | 10.7, 11.8, 11.0 | from 3 minutes on |
| Compile thresholds times 0.05 | 11.3, 12.2, 11.4 | 12.5, 12.7, 13.2 | no |
| Less inlining and loop optimization (one 7-minute run) | 10.9 | 10.9 | no |
| Worker tick 1 to 5 ms, after the above | 13.2, 12.4, 12.8 | 11.1, 10.3, 10.9 | yes |
| The same with a connection per client, `6b89ae0` | 23.1, 22.3, 23.1 | 19.8, 18.8, 20.1 | no |

[Applying the log in batches](state-store.md) saved about 1 µs more.

The 5 ms tick applies only to shared connections with the built-in database, whose primary collects
writes for 20 ms anyway. A real server could drain its replication between bursts, which would hide
loss; that was reasoned and not measured. With a connection per client the longer tick saves 14%,
but only by merging a client's writes, and the echo pair's tick is 1 ms. So the two modes have
different ticks, and in these 180 s trials the ratio is under 0.5 only because of that: with equal
ticks it was 0.55 to 0.57. On other machines the finished build still gave 0.44, 0.52 and 0.55 in 180 s
trials, then 0.40 to 0.41 in 15 minutes and 0.37 at full size. Adding the tick's 2.1 µs to the last
extrapolates to 0.45 with equal ticks.

Huge pages had been rejected above. Their gain is 4%, and the earlier runs were too noisy to show it.

Zero-filled files were expected to halve the cost of an fsync. A C program that wrote once every
15 ms measured this CPU time per write and fsync, in µs, of which the sleep alone is 38:

| File | 700 bytes, as a ledger node | 30,000 bytes, as a database node |
|---|---|---|
| Growing | 171, 178, 180 | 265, 275, 277 |
| Zero-filled | 153, 166, 172 | 181, 193, 196 |
| Zero-filled, `O_DIRECT` and `O_DSYNC` | 153, 154, 156 | 146, 157, 164 |

That extrapolates to at most 0.4 µs per write, before the cost of writing the zeros. The power-cut
emulation depends on file lengths, so it was not built.

## Against the first working version

Each cell has the minimum, median and maximum of three runs on 8 cores.
Alternating trials of commits `e9c19b6` and `2ba574d`, with `--set load.duration=60s --set fault.at=60s`.

| Figure | `e9c19b6` | `2ba574d` |
|---|---|---|
| CPU per write during the load, all processes (µs) | 42.6, 45.8, 49.9 | 24.6, 24.6, 28.8 |
| Database nodes' share | 20.2, 21.5, 23.3 | 9.3, 9.4, 10.9 |
| Workers' share | 14.8, 15.7, 17.1 | 10.6, 10.7, 12.5 |
| Ledger nodes' share | 3.9, 4.7, 5.3 | 2.6, 2.7, 3.3 |
| Set-up (s) | 2.5, 2.5, 2.7 | 1.8, 1.8, 2.5 |
| Write latency, p50 (ms) | 4.3, 4.7, 5.4 | 18.3, 18.8, 20.2 |
| Ack to commit, p99 (ms) | 13.4, 13.5, 17.8 | 18.2, 18.2, 20.1 |

Longer group commits and ledger batches save CPU at the cost of latency.

## After rounds and observations

Three alternating 90 s trials put `a792730` at 1.05 times the CPU per write of 0.1.0, inside that version's range. The part outside
workers and primary was 1.12 times, outside it. The controller accounts for half of that difference (0.82 against 0.37 µs).
Its role polling is the likely reason; it was not profiled.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Method

Unless a section says otherwise, figures are for the built-in database under safe semi-sync with a killed primary, 400
clients and 60,000 writes/s. All processes were pinned with `taskset` to 8 cores of an idle 32-vCPU AMD EPYC virtual machine
(OpenJDK 17). A cell with a range is the median of three runs. Each figure names its commit; version 0.1.0 is `1a0fc0f`.
Two commits in one table ran alternately.

```sh
taskset -c 0-7 benchmarks/run trial    # one trial's CPU, latency and memory
taskset -c 0-7 benchmarks/run cpu      # beside an echo pair and Redis; needs redis-server, -cli and -benchmark
taskset -c 0-7 benchmarks/run ledger   # beside etcd; needs etcd
taskset -c 0-7 benchmarks/run verdict  # beside DuckDB; about 5 minutes a round and 26 GB of disk
```

Every run checks its counts. `--lossmeter` selects another checkout's launcher, and `--help` lists the other options. Each
trial also records its own costs in `metrics.json`. See also the cost of a round and
results on many machines.

### Targets

| Figure | Required | Goal | Commit | Result |
|---|---|---|---|---|
| CPU per write | 0.75 times 0.1.0 | 0.5 times | `a792730` | requirement missed |
| Its part outside workers and primary | 0.5 times 0.1.0 | 0.25 times | `a792730` | requirement missed |
| End of load to verdict, 200 million writes | 0.5 times DuckDB's anti-join | 0.25 times | 0.1.0 | requirement missed |
| Memory to reconcile them | 1 GiB | 512 MiB | 0.1.0 | met |
| Memory of a full-size trial | 1.4 GB | 1 GB | `887bef4` | requirement missed |
| Its disk | 18 GB | 12 GB | `887bef4` | requirement missed |
| Its set-up plus teardown | 3 s | 1.5 s | 0.1.0 | requirement missed |
| CPU per write, 8 shared connections | 0.5 times the default | 1.45 times an echo pair | 0.1.0 | goal missed; requirement missed in 3-minute trials |
| Ledger capacity | 2 times etcd | 6 times | 0.1.0 | goal missed |

### CPU per write

From `benchmarks/run trial --trial-seconds 90`, JIT warm-up included. The highest CPU and latency values of `a792730` are from
one run in which the virtual machine waited 38 s for its host's CPUs.

| Figure | `a792730` | 0.1.0 |
|---|---|---|
| All processes (µs per write) | 28.3 (27.6 to 35.1) | 27.0 (25.5 to 28.5) |
| Workers | 12.5 (12.3 to 15.7) | 11.9 (11.3 to 12.8) |
| Three database nodes | 10.4 (10.1 to 12.7) | 10.3 (9.6 to 10.5) |
| Ledger nodes | 3.2 (3.1 to 4.2) | 3.1 (2.9 to 3.3) |
| Agent | 1.16 (1.16 to 1.28) | 1.05 (1.03 to 1.12) |
| Controller | 0.82 (0.80 to 1.03) | 0.37 (0.36 to 0.41) |
| Everything outside workers and primary | 8.8 (8.4 to 10.9) | 7.8 (7.3 to 8.1) |
| Write latency, p50 (ms) | 20.0 (19.6 to 22.9) | 20.1 (19.2 to 20.2) |
| Set-up plus teardown (s) | 2.5 (2.4 to 3.5) | 2.4 (2.2 to 3.0) |
| Sum of the processes' peak memory (GB) | 1.60 (1.52 to 1.61) | 1.49 (1.45 to 1.57) |

### Beside other systems

Version 0.1.0, with one round of `benchmarks/run cpu` and 180 s trials on each of three 8-core virtual machines. lossmeter's figure
includes JIT warm-up and the echo pair's does not. The echo pair uses its connections in turn, while lossmeter's busy
clients send several writes per system call, so the table also has an echo pair with lossmeter's client skew.

| Measurement | µs per write | lossmeter's ratio within a round |
|---|---|---|
| lossmeter, all processes | 31.4 (30.5 to 33.7) | |
| Echo pair | 27.5 (22.9 to 29.8) | 1.14 (1.13 to 1.33) |
| Echo pair with client skew | 21.8 (20.2 to 25.3) | 1.44 (1.33 to 1.51) |
| Redis 8.8, two replicas, `appendfsync always`, with `redis-benchmark` | 53.5 (43.0 to 57.5) | 0.59 (0.57 to 0.73) |
| lossmeter on 8 connections, sending every 5 ms | 15.9 (13.9 to 18.7) | |
| Echo pair on 8 connections, sending every 1 ms | 7.6 (6.0 to 7.8) | 2.3 (2.1 to 2.5) |
| The same, sending every 5 ms | 3.5 (3.5 to 3.8) | 4.5 (3.9 to 4.9) |

### Shared connections

With the built-in database, a shared connection sends every 5 ms and a client's own connection every 1 ms. That
difference saves about 2 µs per write. Database nodes, ledger nodes and the link proxy wake up and fsync at the same rate however
the clients connect, which is 6.5 µs per write at full size. JIT warm-up costs both modes about the same, so their ratio depends
on the length of the trial. These figures are for version 0.1.0.

| Trial length | CPU with 8 connections, relative to a connection per client | Method |
|---|---|---|
| 3 minutes | 0.52 (0.44 to 0.55) | One after the other |
| 15 minutes | 0.40 (0.40 to 0.41) | At once, on four cores each of the same three machines |
| 56 minutes | 0.37 | At once, one run |

### Headroom

```sh
./lossmeter trial --output out/headroom --set load.clients=4000 --set load.rate=600000 \
  --set load.clients_per_connection=100 --set load.duration=40s --set fault.at=38s
```

With version 0.1.0 on an 8-core virtual machine, this trial held its rate with no ledger stall, at 8.3 µs of CPU per write (one run). It
issued 22,724,239 writes and gave `zero_loss` with none uncovered. The issued and acknowledged counts equal the workers'
own counters.

There, reconciling 2 billion synthetic rows took 19.9 s (19.2 to 21.6), and 200 million took 3.0 s (2.7 to 3.3)
(method).

### Settings that trade CPU for latency

None of these settings changes the measured loss by more than 4%. The table shows version 0.1.0 in 9 s trials of `replica-lag` under
async on an 8-core virtual machine, where 2 s of lag holds 120,000 writes. Each row changes one setting. CPU and latency
are medians, and JIT warm-up dominates both in trials this short.

| Setting | Lost, over three seeds | CPU per write (µs) | Ack to commit, p99 (ms) |
|---|---|--:|--:|
| Defaults | 115,174 (114,853 to 116,783) | 78 | 30 |
| `load.clients_per_connection: 50` | 117,777 (117,577 to 118,153) | 56 | 24 |
| `ledger.batch_interval: 2ms` | 115,571 (115,442 to 117,706) | 88 | 24 |
| `ledger.batch_interval: 100ms` | 117,829 (116,220 to 119,206) | 69 | 110 |
| `database.group_commit_interval: 0` | 116,398 (116,223 to 117,149) | 97 | 35 |
| `database.group_commit_interval: 50ms` | 118,014 (117,018 to 118,283) | 71 | 32 |

A worker that carries 30,000 writes/s and is killed at 5 s leaves these uncovered writes, with a 10 ms group commit
interval. The count depends on where in a batch the kill falls, so three runs do not show the worst case.

| `ledger.batch_interval` | Uncovered writes |
|---|---|
| `2ms` | 1,798 (1,750 to 2,234) |
| `15ms` (default) | 2,683 (2,162 to 3,144) |
| `100ms` | 2,767 (1,817 to 2,995) |
