# The worker's CPU

## Problem

The target needed about 1.3 µs per write from the worker (8.1 µs), the ledger (1.1) and the agent (1.2). **It is missed: no change lowered the CPU of a long trial measurably, and none was kept.**

## Profile

`perf` sampled one worker at 60,000 writes/s on a busy machine, where its event loop used 6.4 µs per write.

| Part | Share of the samples |
|---|--:|
| `send`, with the receiver's half of TCP on loopback | 67% |
| Java code; a third of it is on a dozen instructions, which look like cache misses | 22% |
| `recv` | 5% |
| Sleeping and waking | 4% |
| `epoll_wait` | 3% |

No kernel function has more than 6%. The largest are the two timer updates of each send and the lookup of the receiving socket, which no socket option removes. Entering the kernel and finding the
descriptor is 6 of the 67 points, which bounds the gain of io_uring. The worker already reads only the sockets that epoll reports, and makes one send per connection and tick.

## What was tried

Sixteen trials ran at once, twice, on two cores each of an idle 32-vCPU machine: 190 s of `kill-9`, seven rounds. Each row adds to the previous one, and is the mean of three trials.
"Late" is the event loop's time in the last 81 s, in ms per second, which decides an hour's trial.

| Change | All roles but the command (µs) | Worker (µs) | Its range | Its compilers (s) | Late |
|---|--:|--:|---|--:|--:|
| None (four trials) | 22.67 | 9.53 | 9.36 to 9.78 | 18.7 | 412 |
| [Earlier ends of batches](ack-to-commit.md), kept | 22.69 | 9.36 | 9.22 to 9.58 | 17.4 | 404 |
| A late timer skips the ticks that it missed | 22.67 | 9.41 | 9.32 to 9.51 | 18.5 | 401 |
| Reno instead of BBR, and a loop that prefetches each slot's connection | 22.73 | 9.45 | 9.38 to 9.57 | 18.9 | 401 |
| Low compile thresholds only for the load's and the ledger's packages | 23.14 | 9.52 | 8.69 to 10.66 | 11.3 | 434 |
| No uncommon traps | 22.32 | 8.97 | 8.81 to 9.14 | 9.6 | 422 |

The code of the third and fourth rows is in the commit "Try prefetching, skipped ticks and Reno in the worker".

- **Compiler options.** The last row saves 9 s of compilation and loses 20 ms per second, so it loses from about the eleventh minute on. The row before it saves 7 s, which is
  0.04 µs per write in an hour; its means include one slow trial, and part of the saving is only postponed. Each new branch of a fault makes the compiler repeat
  the hot methods: twelve times for the send loop, and nine for the reply parser, in 150 s.
- **Reno.** A variant of `tcp_floor.c` with one worker used 13.7 µs with it (13.5 to 14.2) and 14.1 without (13.8 to 14.7), in six alternating runs of 2 s. Switching the sockets of one running trial 36 times gave a
  difference of +0.09 ± 0.24 µs on a busy machine. A gain of 0.3 µs is possible but was not shown, and would exist only where BBR is the default.
- **No bare ACK from the primary's `recv`.** In the same C program, the server read with `MSG_PEEK` and discarded the bytes one group commit later: 13.9 µs against 14.1. Discarding only each KiB gave 14.5.
  Unread bytes would also turn the server's close into a reset. It was not built.

## Wrong guesses

- The send loop's samples are on a few instructions, so overlapping their cache misses was expected to save 0.3 µs. With the prefetch loop, that path still had 11% of the samples.
- The extra ticks after a delay were expected to cost many sends. Each finds almost nothing due.

## What stands in the way

The worker's kernel time is 320 of its 410 ms per second, and is the TCP traffic that the load's conditions fix. All of its Java code is 1.4 µs per write, and the 19 s of compiling it are 0.7 µs in an eight-minute trial and 0.1 in an hour's.

The ledger and the agent were only profiled. A ledger node wakes 130 times a second for its event loop and 150 for its disk, and the link proxy 250 times, at 50 to 120 µs each and with no hot function. Fewer wake-ups
would need longer batches, an fsync on the event loop, or rarer heartbeats, which [were rejected before](harness-overhead.md).
