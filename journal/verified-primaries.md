# Which primaries count, and how each is verified

## Problem

The rules inferred primaries from role polls, and were wrong both ways.

- `exact-undercount.yaml` gave "307 to 307 (exact)". A primary that was killed at its first ack lacked about 350 more.
- `unread-before-fault.yaml` gave `zero_loss` with 162 missing. A primary that the step `fault` hit needed no read, which
  assumes a linear log. MariaDB merges transactions. The read had one try, and was discarded without an ack in 2 s.
- 15 of 2,760 safe full-size rounds were inconclusive because another primary "may have come and gone". The three examined had a
  manager that was killed in an election, which skips a term.

## Choice

A tenure counts if the ledger holds an ack that may be its own, if an uncovered write may be, or if it is the last. Acks name
only a node, so step markers separate a node's tenures. An ack whose node was not seen writable after the preceding marker, or
after the client's previous primary, reveals a tenure that the polls missed. Terms are no longer evidence.

| Verification | Needs |
|---|---|
| A read, repeated while the tenure lasts | A primary that lives until the writes before the cut have their outcomes |
| The same process was read in an adjacent tenure, and replicated nothing between | Nothing |
| One of its acks is present, so the final log extends its log | A linear log, and no client retries |
| It inherited at least as much of one epoch as a verified successor | A linear log with positions |

Otherwise the upper bound grows by every present ack that may precede it, also of earlier rounds, since its disk may have been
empty. Positions limit that to the number of records that it lacked.

## Options not taken

- **Delay the next step until the read ends.** This gives exact counts, but removes the variants that hit a primary at its first ack.
- **Record every read and let the checker drop some.** A deposed node that acknowledges nothing lacks its successor's writes, and
  the SQL recount would have to repeat that rule. The controller keeps a finished read until the node has served, without a timeout.
- **Read a linear log's primary when no step can depose it.** The settled read proves it, so the read would only cost CPU.

## Results

| Check | Before | After |
|---|---|---|
| `exact-undercount.yaml`, round 1 | exact | 66 to 539, `unread_primary` |
| `unread-before-fault.yaml` | `zero_loss` | 158 lost |
| A stale MariaDB primary in round 10 of a campaign | exit code 0 | 87 lost, answer "no" |
| A recorded full-size safe trial | 3 of 120 rounds `unread_primary` | 0 |
| `NightSimulationTest`, 4 seeds, safe | not measured | 960 of 960 conclusive |
| The same under async | not measured; 57 of 960 at full size | 31 of 960 `unread_primary` |
| `no-quorum.yaml` | invalid | 2 rounds of `zero_loss` |

Each real trial ran once. All 31 async rounds also have a counted loss. Exact counts would need the rows between two log positions,
which no reader returns yet.

Markers and the order of acks miss a restart within one step on a node that the controller cannot reach. The workers' events show
such acks start and stop, which now counts as an unobserved tenure. The first version excused acks within 250 ms of the start of the
silence, and 1.5 s before the next poll; a Redis server that restarted at once gave 13 to 13 where about 1,700 were missing. A run
of acks now ends where a connection may reach a new process, and each such run needs a poll that saw its process as primary. The
time limits remain, but uncertainty widens the bounds instead of excusing the run. The same input gives 12 to 7,053.

A primary that restarts beside its successor starts no tenure and is never read. It was exact at 458 where it lacked 1,354, and
now counts as unverified once it has acknowledged a write.

A wrong guess: that one read verifies a whole tenure. The simulation found an old primary that went on acknowledging after that
read's cut and then won the next election. Those acks now raise the upper bound too.

## What the independent check added

| Input | Got | Change |
|---|---|---|
| A failback to a primary that acknowledged writes while it answered no poll | 1,654 to 1,654; its successor lacked about 1,250 more | The workers' ack runs show the overlap, as the polls do. |
| A silent replica that is promoted, demoted and promoted again | 1,010 to 1,010; it lacked about 1,000 more | A later poll explains none of its finished runs. |
| Safe Redis and MariaDB with 5% ordinary timeouts | `unread_primary` in 4 of 8 rounds | Every reconnect in the 1.5 s before a kill had looked like a restart. It now does only after a restart or an external step. |
| MySQL acknowledges waiting commits 9 s into its shutdown | `unread_primary`, 0 to 5,241 | Acks on a connection that had acks before are the same process's. |

A client that reconnects between an external step's start and its effect still leaves the round unverified. Only a process
identity on each connection would tell that from a restart.
