# CPU and memory outside the workers and database nodes

## Problem

At full size, `df14437` spent 5.5 µs per write on agents, ledger nodes and the controller. The target is half of that, and
1.2 GB of proportional set size (PSS) for a trial. **The CPU target is missed: the result is 0.72 to 0.77 times.**

These roles hardly depend on the write rate. They made 3,100 context switches a second, at 50 to 150 µs each, because a
thread that slept for milliseconds starts with cold caches. No Java method had more than 2% of a role's samples. Two
thirds of a ledger node's time was in the kernel, with about 110 fsyncs a second, inferred from its context switches.

## Each change by itself

```sh
python3 benchmarks/night_load.py LAUNCHER --output out/load --seconds 243 --fault kill-9 --seed 3
```

All builds ran at once, on four cores each of an idle 32-vCPU AMD EPYC virtual machine, once each. Each build added one
change per role to the previous one. Figures are µs per write for the named role, JIT warm-up included. Roles that did not
change varied by up to 0.2 (agent) and 0.03 (controller) between builds.

| Change | Role | Before | After | Kept |
|---|---|--:|--:|---|
| A batch ends after each burst of acks, instead of every 15 ms | Ledger | 3.24 | 2.88 | yes: ack to commit fell from 10.1 to 5.1 ms at p50 |
| The first entry waits up to 3 ms for the other workers' | Ledger | 2.88 | 2.58 | yes: p50 rose to 6.0 ms |
| Frames skip Netty's pipeline | Ledger | 2.58 | 2.12 | yes |
| Heartbeats in phase, `0da13dc3` | Ledger | 2.12 | 2.09 | no: within the noise |
| The quick compiler only | Ledger | 2.09 | 1.51 | below 10 minutes |
| Polls on one grid and thread; answered timeouts cancelled | Controller | 1.34 | 1.14 | yes, but see below |
| Built-in nodes polled on the caller's event loop | Controller | 1.14 | 0.86 | yes |
| The same | Manager | 0.28 | 0.32 | yes: it shares the controller's code |
| `-XX:TrimNativeHeapInterval` | PSS (MB) | 1,190 | 1,063 | yes |
| The quick compiler only | Ledger's PSS (MB) | 173 | 140 | below 10 minutes |

That build also checked conditions on the grid. It let timeouts expire up to 50 ms late, so it was undone, and the controller's
gain was not measured again.

| Figure | `df14437` | All changes |
|---|--:|--:|
| Outside workers and database nodes | 6.35 | 4.55 |
| Ledger; agent; controller; manager; command | 3.18; 1.55; 1.20; 0.27; 0.14 | 1.51; 1.68; 0.88; 0.32; 0.16 |
| Ack to commit at p50, p99 and p99.9 (ms) | 11.1, 21.6, 46 | 6.0, 14.7, 37 |
| PSS at the end of the load (MB) | 1,158 | 995 |

The newer build's varied rounds have longer outages, so it divides by 6% fewer writes. With equal rounds, in the runs of the
next section, the ratio was 0.77.

The price is the ledger's peak capacity. In two simultaneous runs of `benchmarks/run ledger` on a busy machine, it fell from
8.3 and 8.9 million acks/s to 5.7 and 6.1, still 95 times a trial's need. The likely cause, not profiled, is that frames no
longer share a system call.

## The steady state

Four builds ran at once on a busy machine, once each: 378 s, 30,000 writes/s, `replica-lag`, `fault.varied: false`. Figures are
milliseconds of CPU per second over 81 s near the end, from the scheduler's statistics of the long-lived threads, without
compiler threads. At full rate, 60 ms is 1 µs per write.

| Role | `df14437` | Quick compiler | Optimizing compiler | Its extra compile time until then |
|---|--:|--:|--:|--:|
| Three ledger nodes | 93 | 87 | 54 | 13 s |
| Controller | 39 | 26 | 18 | 16 s, still rising by 10 ms a second |
| Agent, without its reads | 26 | 32 | 28 | 6 s |
| Manager | 6 | 6 | 4 | 5 s |

So the ledger repays the optimizing compiler after about 7 minutes, and gets it from 10 minutes on. The controller and the
manager would need most of an hour.

An fsync on the ledger's event loop saved 15 of the 87 ms. It was one changed argument and was not committed: a stalled disk
would stop the heartbeats and invalidate the trial.

## One ledger service per machine

It cannot save more than the whole ledger, which is 0.9 µs per write in the steady state, or about 5% of a trial. To
imitate five trials whose batches end together, one ledger served ten workers (`load.workers: 10`). It cost 2.95 µs against
1.51 with two, so five trials would save at best 61% of their ledger's CPU: 3.5% of a trial, and 110 MB each. Real trials'
group commits are not in phase, so sharing an fsync would delay their commits by up to 20 ms. One crash would also take a node from
every trial. It was not built then; see [shared JVMs](ledger-hosts.md).

## Checking each round

In a trial of 100 `switchover` rounds with 400 clients at 3,000 writes/s, each ten rounds from the tenth on cost the
controller 3.6, 3.6, 3.2, 3.7, 3.9, 3.4, 3.7, 3.9 and 3.7 s, polls included. Its PSS grew from 90 to 101 MB. A check still
walks the earlier rounds' observations and empty cuts, which does not show at this size.

## Wrong guesses

- Stack samples had blamed the agent's scan of all processes. Only native servers caused it. Their samples now follow
  `/proc/PID/task/*/children`, whose gain was not measured.
- The quick compiler looked right for a process that mostly waits for the kernel, and won a four-minute trial by 0.6 µs. It
  would have lost an hour's by 0.5.
- Frames outside the pipeline first seemed to halve the ledger's cost. The end of a read was no longer reported, so nodes
  flushed only at their heartbeat. Every count was right, and only the benchmark's ack-to-commit time of 55 ms showed it.

## What remains

Three fsyncs per group commit cost 23 ms a second, and the link proxy's five wake-ups per commit, which emulate 250 µs of
latency, cost 14. That is 0.6 µs per write before any message or poll. Halving the batches would add 20 ms to every other burst's
commit. Sending promptly to only a majority would stop hiding one node's slow fsync. Neither was built.
