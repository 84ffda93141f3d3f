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
