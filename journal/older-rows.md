# Checking the rows of earlier rounds

## Problem

A round's read skipped the rows before its cursor. With 20 old rows deleted on the primary of round 3, all four rounds
were `zero_loss`. Separately, the restore copied back rows that a crash had destroyed and recorded nothing.

## Options

| Option | Cost per round | Why not, or why |
|---|---|---|
| Read everything | 11 s at 200 million rows (the final read of a real trial), against 0.3 to 0.6 s | It grows with the trial. |
| Count the table | A scan in SQL | An unanswered write that commits late hides a deleted row. Rejected without a prototype. |
| Count and sum a hash | A scan with a hash per row | Needs a hash function per dialect, and is exact only with high probability. Rejected at first, then added for SQL; see below. |
| **Count only rows that were stored when the cursor was taken** | Built-in and Redis: list lengths. SQL: a scan, and an index probe per gap | Chosen. |

The counted rows are a subset of the verified ones, so an equal count proves equal sets. The SQL cursor therefore lists
ranges, and one snapshot gives the table's count minus that of the gaps. A count that differs or fails causes a complete
read, which is recorded as the event `complete_read`. [round-length.md](round-length.md) has its cost.

A count does not see a row whose bytes changed, or a deleted row beside a new duplicate. Leaving those to the final read was
wrong: with a byte appended to 20 old rows of round 2's MariaDB primary, three rounds were `zero_loss`, because the last
primary was another node. The SQL count scans the table anyway, so it now also sums a 32-bit hash of each row, and the
cursor carries the expected sum. That trial now loses 20 writes in round 2. Redis and the built-in database count list
lengths without a scan, and still do not see such a change.

## Which round has the loss

A write counted in the round that sent it, so a failover that destroyed old rows blamed an earlier fault. It now counts
in the first round that lacks it. Moving it on every disappearance would be wrong: a second loss of a write that had come
back would make the first round clean. The second loss is an anomaly of its own round instead.

Format 2 has no counts. Its rounds keep their counts, and a row that disappeared leaves no later round clean.

## The restore

Adapters report damage and repairs before they change a node, to the agent and not in their return value. A restore that
repairs, fails and is repeated would otherwise report nothing. MariaDB with `innodb_flush_log_at_trx_commit=0` now has an
anomaly in 3 of 4 rounds (53 rows). The last round has no restore, so it cannot show this.

A node that does not start counts as damaged only if it exited and its disk was not full.
