# Counting the writes of the user's own program

## The problem

The probe load commits as lossmeter's driver does. An application with its own pool, retries or `synchronous_commit` can lose
writes where the probes lose none, and nothing could count them. `load.sql` only adds statements to a probe's transaction.

## One identity space

| Option | Consequence |
|---|---|
| Separate tables of outcomes and rows | A second classification, and a second path through segments, `writes`, `verify` and the SQL recount |
| Further client slots in the same journal and tables (chosen) | Reservations, markers, cuts and reads are the existing ones. The number of slots changes in four places |

The cost is that each rule must say whether it means probes. `ClientSlots` answers that. The evidence of load and of a failover, the log check
and the duplicate anomaly take only probes. A row of `read` with a probe's identity is corrupt, because it could otherwise stand in for a lost probe.

Two assumptions about probes do not hold for a program. It can queue a write, so its marker is its oldest write without an answer, and the second marker orders nothing.
It can retry a write on another primary, so its row in a linear log does not clear an observed primary.

## Answers

- A last line without a line feed is discarded. A crash can cut `acknowledged 11 12` to `acknowledged 11 1`.
- `rejected` and `unanswered` are held until `load.timeout` or the next checkpoint. Recorded at once, a later `acknowledged` of the same write would have been a loss outside the bounds.
- Holding them was not enough: an ack after `load.timeout`, a checkpoint or the load's end was dropped, and the write stayed `unanswered`. Such an ack now retracts the outcome with a ledger record,
  and the worker releases its reservations only after the program's last line. An event instead of the record would not be sealed. Recording every `unanswered` as uncovered would make ordinary failovers inconclusive.
- Writes are still issued while the program is down. Skipping them would give exact bounds for a round that did not test the application.
- Attributing an ack without an address to the only route that carried bytes was considered and not built. During a failover a program tries several routes, so the acks that matter stay unattributed.

## Rewinding MySQL and MariaDB

A rewind skips to the primary's GTIDs and then repairs the probe table, which is why `load.sql` allows only one round there. The application's table would keep its
lost rows and lack the skipped ones. In the first run, the former primary's applier stopped at its first replicated transaction.

Repairing by identity, as for probes, is impossible for unknown tables. So the rewind copies them from a snapshot whose GTIDs are read under `LOCK TABLES ... READ`. That lock waits for commits that
may wait for this very replica, so the node first joins with a stalled applier, and skips a second time after the copy.

## Pooling

The first version compared commit contracts with the application's name for equality. Adding an application then hid a known loss of the same probes on the same servers.
Ignoring the name would let one unsafe program block every other. So only an attempt whose whole upper bound is the application's keeps the name when it blocks others.
