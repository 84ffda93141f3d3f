# CPU and memory of the built-in nodes

## Profile

Under the night's load the three nodes used 8.5 to 10 µs per write and about 400 MB. Rounds restart them too often for the optimizing compiler
to pay, so their code runs under the quick one. Shares of their samples in 54 s of `split-brain`:

| Part | Share |
|---|--:|
| Sending to clients and replicas | 24% |
| Receiving | 19% |
| Of that, the bare ACK that `recv` sends (`tcp_cleanup_rbuf`) | 10.5% |
| Java on the event loop, of which the parser is 4 points and no other method over 1.1 | 32% |
| Flush; fsync; snapshots and exports; garbage collection | 6%; 5%; 2%; 2% |

## Changes

| Change | Its own effect |
|---|---|
| [Memtables of 4 MB](state-size.md) instead of 16 | Two per node, so 75 MB less by arithmetic, and smaller snapshots. The flush costs the same, about 170 ns per row |
| The parser's states fall through, and are integers | Parsing and batching a row: 250 to 280 ns before, 150 to 200 after, in a throwaway loop |
| No copy of the keys per flush, and one CSV writer per chunk of a tail | Not measured by themselves |
| Pending acks are a linked list of runs | A heap histogram had shown 21 MB of queues on a primary long after a disk stall. The gain was not measured by itself |

All together, against `e77c9385`, in alternating 81 s trials of three rounds on four cores. The host withheld CPU time in the first two runs of
the old build and the first of the new.

| Seeds 1, 2, 3 | Before | After |
|---|---|---|
| `kill-9`: nodes' CPU (µs per write) | 9.75, 10.10, 8.60 | 10.76, 8.49, 8.33 |
| Their proportional set size (MB) | 409, 353, 385 | 252, 242, 249 |
| Median write latency (ms) | 22.1, 21.6, 20.1 | 24.8, 20.0, 20.0 |
| `split-brain`, client skew 1.3, key skew 1.4: CPU | 7.32, 7.47, 6.56 | 7.71, 6.13, 6.13 |
| Proportional set size | 382, 363, 345 | 222, 219, 226 |
| Median write latency | 20.1, 20.1, 19.2 | 21.9, 18.7, 19.2 |
| Lost under async in three rounds of `replica-lag` | 137,809; 302,919; 516,795 | 116,142; 303,787; 520,129 |

Memory fell by 36%. The undisturbed runs put the CPU gain at 3 and 7%, which is inside the spread, where we had hoped for 12%. The first
seed's loss differs in one round (50,117 against 25,171), in the two runs that waited longest for the host.

Beside them ran `kill-9` with 4 KB payloads, no log retention and 15 s of settling, so that each dead node missed more log than its successor
kept. All 18 rounds were `zero_loss`. The rows whose log was purged unread were counted in `log_unchecked`.

## What did not help

- Without its prefetch, the flush of the smaller memtable took 188 and 275 ns per row, against 180 and 204 with it.
- Replying and receiving in one pass per connection would avoid the bare ACK. At equal latency it needs 1.75 times as many passes, so by
  arithmetic it gains nothing. It was not built.

## What stands in the way

Parsing, encoding, and applying and flushing three times cost 1.1 µs per write with warm caches. The other 2 µs of Java are cache misses and warm-up, spread over
hundreds of methods. The clients' TCP traffic takes 3.7 µs, so the roofline of 5 would need nearly everything else to vanish.

Linux sends the bare ACK when `recv` empties a socket that held two small segments, although the reply follows within milliseconds. Reading with
`MSG_PEEK` and discarding after the reply should avoid it, but neither Netty's epoll transport nor Java 17 can pass that flag.
