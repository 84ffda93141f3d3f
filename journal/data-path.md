# The data path of workers and built-in nodes

## Problem

At `df14437`, workers and database nodes took about 19.5 of a trial's 25 µs per write, and the clients' TCP traffic alone
about 9. Profiles showed Netty's pipeline and buffers on both sides, and a primary that read each socket several times per
commit. The load stays as it was: a connection per client, a 1 ms tick and a 20 ms group commit.

## Changes

Figures are µs per write at 60,000 writes/s. "Prototype" figures are from three alternating 216 s trials of rough patches.
The others are single runs side by side on a busy machine, so only the pairs compare.

| Change | Measured on | Before | After |
|---|---|---|---|
| The primary skips the pipeline | Primary, prototype | 6.9 to 7.6 | 5.1 to 5.4 |
| It also reads its writers once per commit, outside epoll | Primary, prototype | 5.1 to 5.4 | 4.5 to 4.8 |
| Both, `20f9b450` | The three nodes' event loops | 11.3 | 7.9, 8.0 |
| Workers skip the pipeline, `20f9b450`, and draw keys from buckets, `77ec34e2` | The workers' event loops | 12.8 | 11.2, 11.7 |
| Streamed flush, prefetched rows and presized memtables, `516eb38b` | The three flush threads | 1.17 | 0.78, 0.78 |

The last three rows are from 270 s trials whose host was overloaded, and whose new build still had the bug below, so that it
issued 5% fewer writes. The key sampler was not timed by itself; profiles put its gain near 0.1.

Async lost the same under `replica-lag`: 113,164, 116,256 and 105,836 writes before, and 111,861, 117,067 and 108,906 after.

## Design

Protocol code has one path, on arrays. `DirectSocket` passes them to the socket while every handler is transparent, and
through the pipeline under a link rule, TLS or queued output. Errors and closes stay with Netty and `SocketDrain`. The
prototype's second parser for `RPUSH` was left out: the whole general parser has about 0.2 µs of the samples. A socket leaves
epoll through a new registration, which needs no reflection. The tap's tunnel handlers leave the pipeline once it is open,
or the oracle would never check the direct path.

## Tried and not kept

| Variant | Compiler threads | Event loops | Why not |
|---|---|---|---|
| Workers: less inlining (`FreqInlineSize=60`, `InlineSmallCode=800`, `MaxInlineLevel=6`), 405 s | 0.98 to 0.39 | 7.49 to 7.80 | It already lost 0.3 in the second half, so it would lose an hour's trial |
| Workers: a compiler directive that optimizes only the write path | 2.35 to 0.62 | 11.4 to 12.1 | The same |
| Workers: a directive that excludes Netty, Jackson and streams | 2.35 to 1.46 | 11.4 to 11.7 | No gain in the second half |
| Workers: the quick compiler only | 2.35 to 0 | 11.4 to 12.9 | It lost 0.9 in the second half |
| Workers: touch a tick's connections first, to overlap cache misses | | 7.49 to 7.48 | No gain |
| Nodes: the optimizing compiler for codecs and parser only | 0.96 to 3.11 | 7.9 to 7.5 | Every restart compiles them again |
| Nodes: compile thresholds times 0.3; times 3 | 0.96 to 1.20; 0.71 | 7.9 to 7.6; 8.6 | Within the noise; worse |
| Nodes: loops compiled earlier | 0.54 to 0.58 | 5.11 to 5.10 | No gain |
| Nodes: an initial heap of 80 MB | | 5.11 to 5.15 | The collector saved 0.05 |

## Wrong guesses

- The first version passed a protocol error to the head of the pipeline, where the link emulation ignores every
  `IOException`. A probe of a replica then waited for its 2 s timeout, and each failover took 0.7 s longer. All tests passed;
  the lower count of issued writes showed it. `DirectHandlerTest` now covers it.
- The workers' compiler threads reach 5 µs per write during an early failover, which looked like the largest gap. It is a
  cost of the first minutes, and every way of lowering it made the remaining hour slower.

## What remains

In steady state, the kernel has 72 to 78% of the samples of the workers' event loops, and 70% of the primary's. Nearly all
of that is `send`, `recv` and the tick's wake-up, which the load's shape fixes. Restarted nodes spend about 0.8 µs per write
on start-up, compilation and heap growth, and fsyncs 0.4.

## Result

One pair of `benchmarks/night_load.py --seconds 480 --repeats 1 --floor`, at once on a 32-core machine with a load average
near 100. The second commit also has the ledger's and the controller's changes. The required 0.7 was missed.

| Figure | `df14437` | `2de144bc` | Ratio |
|---|--:|--:|--:|
| All processes (µs per write) | 22.5 | 18.2 | 0.81 |
| Workers | 9.3 | 7.9 | 0.85 |
| Database nodes | 8.8 | 6.8 | 0.77 |
| TCP floor | 10.2 | 10.1 | |
| Write latency, p50 (ms) | 30 | 25 | |
| Client stall (ms) | 128 | 815 | |
