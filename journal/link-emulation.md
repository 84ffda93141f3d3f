# Link emulation

## Problem

Most of the faults need a partition or a delay, in one direction, without root, and for databases
whose protocol we do not parse. The emulation carries all replication traffic, so its CPU time is
part of the cost per write.

## Where to apply rules

These options were reasoned about. Only the last was built.

| Option | Objection |
|---|---|
| `tc netem` or a firewall | Needs root, and concurrent trials share the loopback device. |
| An external proxy such as Toxiproxy | Another program to install, and it is not told when a sender dies. |
| Our proxy on every link | Client traffic is one request and one reply per write, so a second hop doubles the socket calls that dominate the cost. |
| A handler inside every process | Impossible for MySQL or PostgreSQL. |
| One handler, in a proxy for database links and inside the process for the rest | Chosen. Replication is batched, so the hop is paid per group commit. |

Rules act on the dialing side for both directions, because only that side knows both names without
parsing the protocol. With no rule and no latency, the handler tests four fields and passes the
buffer on.

## What a plain proxy gets wrong

- **It saves writes.** Bytes held in a delayed link outlive their sender, and delivering them turns
  `replica-lag` into a false zero. After a kill, an impaired direction drops its queue and whatever
  is still in the socket buffer behind it.
- **It reports a death through a partition.** A FIN, RST or refused connect tells the peer at once.
  The handler queues the end of the stream behind the data and defers connects. One gap remains: a
  harness process that closes its own connection closes the socket at once, because a timeout may
  be recorded only after the close.
- **It buffers without limit.** A stalled direction holds 1 MiB and a delayed one 16 MiB, then the
  sender sees backpressure.

The test of that limit found a bug: the last 694,272 bytes of a 48 MiB stream once failed to match. The first
guess was that Netty reports the end of input before the last read. It does not. It removes the
socket from epoll at the end of input, our request to resume reading then failed with ENOENT, and
the relay closed with data queued. The handler now drops such requests; 50 transfers then passed.
We also suspected that a reset socket kept open under a stall would spin the event loop. It used
about 1 ms of CPU in 150 ms.

## CPU time of the proxy

`LinkProxyBenchmark` sends a 6,000-byte group commit every 2 ms to two replicas, which both reply.
That models 60,000 writes/s. The three variants ran side by side, three times, on a 32-core virtual
machine that was also running builds.

| Latency each way | Event loops | Proxy CPU per write (µs) | Median round trip (µs) |
|---|---|---|---|
| 250 µs | one for each proxy | 2.92, 4.35, 4.62 | 982, 1,295, 1,366 |
| 250 µs | one for both (chosen) | 1.63, 2.75, 2.75 | 921, 1,192, 1,223 |
| 0 | one for both | 1.09, 1.78, 1.88 | 245, 360, 454 |

A primary writes to both replicas at nearly the same moment, so one event loop can serve both with
one wake-up. That saves about 40%, and all proxies of an attempt now share a loop. The timer for the
latency is about a third of the rest. Putting the whole round trip on one direction would save one
timer in two, but it changes how many writes are in flight at a power cut, so we did not try it.
The cost should follow the number of group commits more than the number of writes.

## Process start-up

A role process initializes Netty on a second thread while Jackson parses its configuration, and it
turns off Netty's interface scan, Flight Recorder events and leak sampling. These were measured
together, from spawn to ready with an RPC listener, in five alternating runs without a class data
archive:

| Variant | Wall time (ms) | CPU time (ms) |
|---|---|---|
| Sequential | 914, 995, 1,072, 1,089, 1,101 | 2,140 to 2,390 |
| Preloaded | 806, 866, 881, 888, 1,066 | 2,040 to 2,580 |

The median falls by 190 ms. CPU time does not change, so the gain needs an idle core.

`LinkProxyBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `benchmarks/run cpu`.
