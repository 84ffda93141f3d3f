# Closing a connection without discarding a reply

## Problem

A worker closed a connection at its timeout without reading the socket. With the primary paused for about `load.timeout`,
acks that had arrived were recorded as unanswered, so their loss lay outside bounds that were called exact. SQL
connections had three more buffers, in a loopback relay, and a timer that closed the driver's socket after 1 s.

## What the kernel guarantees

The peer sends "early", the client calls `shutdown`, the peer sends "late", and the client reads (Linux 7.3, loopback,
the same with a full send buffer). `SocketDrainTest` checks the last row and the reset.

| Call | The client reads |
|---|---|
| `SHUT_RD` | "earlylate" |
| `SHUT_WR` | "earlylate" |
| `SHUT_RDWR` | "early", then `ECONNRESET` |

Bytes that precede the peer's reset stay readable, even after a write has failed.

## Options

| Option | Result |
|---|---|
| Read, then close | A stop between the two calls discards whatever arrives meanwhile. |
| The same, and uncovered if the two calls were far apart | No threshold is exact, and a starved worker widens the bounds. |
| `SHUT_WR`, then read until the peer closes | A stopped primary never closes. |
| Every timeout is uncovered | About 100,000 uncovered writes per trial below. |
| `SHUT_RDWR`, read to the end, close | Chosen. |

Only the last was built. Java's sockets and NIO return EOF after `shutdownInput` without reading, so it needs Netty's
native descriptor. JDBC drivers therefore run on a `SocketImpl` over a dialed channel. That also removed the relay, and
tells an SQL connection when its replies are stalled on purpose. With NIO, the writes in flight are uncovered.

The link emulation runs in the worker and stops with it. A delayed reply starts its delay when it is read, so a timeout
by the wall clock would drop replies that a real network had delivered. Timeouts now count only the worker's running time.
For the same reason the socket is read before a new link rule or a reply stall applies.

## Measurement

`oracle/regressions/capture_acks.py` counts the acks that the clients' TCP acknowledgement numbers cover. Async, 400
clients, 20,000 writes/s, `load.timeout` 5 s, one run per cell on an oversubscribed 32-core machine. Cells are acks that
the kernel accepted and the recording lacks. "Stopped" sends the workers SIGSTOP for 200 ms at their first close.

| Pause of the primary | 1a0fc0f | 1a0fc0f, stopped | Drained | Drained, stopped |
|---|---|---|---|---|
| 4,800 ms | 0 | 715 | 0 | 0 |
| 4,900 ms | 0 | 0 | 0 | 0 |
| 5,000 ms | 0 | 9,018 | 0 | 0 |
| 5,050 ms | 0 | 3,498 | 0 | 0 |
| 5,100 ms | 0 | 48 | 0 | 0 |

The drained runs had 25,163 to 103,964 unanswered writes and no uncovered one.

## Cancelling

A connection that cancelled sends nothing more. Reusing it needs proof that the cancel has been delivered, which
PostgreSQL's signal does not give. A driver's `KILL QUERY` names a connection ID, which a restarted server reuses, so the
cancel looks the ID up through a unique named lock. Under `split-brain` with default settings, PostgreSQL 18.6 lost 415 of
1,297,194 acks. Unexpectedly, MariaDB 10.11 with semi-sync and no fallback lost 44 of 5,164.
