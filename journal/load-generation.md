# Load generation and the worker's ledger stream

## Problem

A worker must account for every write, also when it dies between two instructions, and that accounting must be cheap
beside the roughly 16 µs that a client spends on one socket round trip. The budgets were 4 B of ledger entry per write,
and about 2 s and 200 MiB to replay 200 million writes.

## Design

One event loop runs all of a worker's clients. Each tick computes how many slots are due, draws a client for each from an
alias table, and flushes the connections that it touched. Each batch visits only the clients that changed.

A client has one connection at a time, and replies arrive in send order. So the stream needs no sequence numbers: a record
is a client ID, a type and a count. The price is that one missing entry would shift every later range, so the replay
refuses any stream that contradicts itself.

These alternatives were reasoned about and **not built**:

| Alternative | Why not |
|---|---|
| A timer per client | A heap operation per write, or a scan of all clients per tick. |
| Absolute ranges in each record | About 3 more bytes per record, to detect gaps that the ledger's digest already excludes. |
| A bitmap of clients per entry | Smaller at high rates, but its size follows the client count at low rates. |
| The same reservation for all clients | Under a Zipf load it stalls the busiest client or overstates the others. |

## Limits on uncovered writes

A client that expects `m` writes per `ledger.reservation` at the peak rate reserves `m + 4 sqrt(m) + 8` numbers ahead, and
extends that once a quarter is used. The last two terms keep random bursts from stalling a slow client.

- **The machine dies.** A worker with `c` clients and `n` writes per reservation leaves at most `n + 4 sqrt(c n) + 8 c`
  writes uncovered, plus those in flight at its last sealed entry. That is 41,398 for 200 clients, 30,000 writes/s and
  1 s. A slow ledger does not raise it (`boundsUncoveredWritesOfDeadMachineEvenWithStalledLedger`).
- **Only the process dies.** The mark file releases the unsent numbers. What remains is one batch interval plus the commit
  latency of traffic, plus the writes in flight (`boundsUncoveredWritesOfKilledWorker`). While the ledger is stalled, this
  grows towards the first limit. In one real trial, SIGKILL of a worker at 2,000 writes/s left 45 writes uncovered, or
  23 ms of its traffic.

## Measurements

`WorkerBenchmark` (test sources of `load`) runs one production worker on a simulated clock, without sockets, and checks
the replayed count. Times are thread CPU time on an overloaded 32-core VM (load average above 150), with 15 ms batches.
Three values are min/median/max; the other rows ran once. Entry bytes include reservations and exclude the ledger's
framing.

| Clients | Writes/s | Writes | Worker ns/write | Entry B/write | Replay s |
|---|---|---|---|---|---|
| 400 | 60,000 | 200 million | 184/190/193 | 0.96 | 1.08/1.11/1.13 |
| 4,000 | 600,000 | 200 million | 260/263/265 | 1.04 | 1.89/2.17/2.20 |
| 4,000 | 60,000 | 20 million | 287 | 2.31 | 0.67 |
| 400 | 2,000 | 2 million | 321 | 2.71 | 0.08 |
| 4,000 | 2,000 | 2 million | 439 | 3.62 | 0.27 |
| 100,000 | 2,000 | 0.6 million | 4,944 | 7.74 | 0.28 |

The second row ran in a 32 MiB heap. Every write was acknowledged; each change of outcome or node adds one range to the
replay's memory. The last row misses the 4 B budget, because a client's first reservation, node name and release are spread
over only six writes. The first row allocates 1.6 B per write, for entries and reservations. The accounting is about 1% of
a socket round trip, so we did not tune it further.

## Wrong guesses

The replay of 4,000 clients first took 8.9 s, and we suspected the hash map. On 30 million writes, Agrona's map took
0.93/1.11/1.22 s, the same at load factor 0.2 took 1.13/1.25/1.57 s, and `HashMap` took 0.86/1.32/1.76 s. The benchmark
was at fault: it replayed each entry between two ticks, which presumably evicted the clients from the CPU cache. Replaying
500 entries at a time gave 2.18/2.28/2.40 s. Keeping the open run in the client's own fields then gave the table's figure.
That gain is within the noise; we kept it because it removed a class.

Giving each worker the same number of clients seemed harmless. With 4,000 clients on 20 workers it put one worker 17% above
the mean rate. Workers are now balanced by rate alone.

## Defects in the first version

These were found by reading the code; none was observed in a trial.

- `before` counted writes that were still queued behind a full socket, so it could lie after the fault. The connection
  now reports its queued writes, and the marker excludes them.
- A full entry was appended from inside a reply or RPC handler. Those handlers catch exceptions, so a refused append would
  have dropped the entry and shifted later ranges. Only the tick appends now, and its failure halts the process.
- Only reservations applied backpressure. A long reservation could overflow the ledger writer's backlog first.
- After a pause longer than `load.timeout`, a tick could close connections whose replies were waiting in the socket.
- A restarted worker counted 250 ms of slots from before its start as offered.

`WorkerSimulationTest` runs the production worker through seeded ledger stalls, pauses, full sockets, closes and changes of
primary, then kills or drains it and compares each write with what the database saw. Seed 1 found that a marker arriving
after the drain made the stricter replay refuse the stream. With that fixed, 3,000 seeds pass; the build runs 200. The test
also reports commits to the worker early, and requires that the resulting sends without a reservation are detected.

`WorkerBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `benchmarks/run cpu`.
