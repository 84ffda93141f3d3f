# The size of the state

## Problem

After the [log purge](log-retention.md), a full trial still reserved 12.0 GB, and the target is 9.5. The state took about 17 bytes per
row and node: 12 for payload and checksum, 34 bits for client and sequence number, and 0.7 bytes for the runs' headers, most of that their
backward pointers.

## Options

Bits per row for key, identity and index. Only the built option was measured; the others are arithmetic.

| Option | Bits | Decision |
|---|--:|---|
| The entropy of the skewed key alone | 11.5 | The floor: 13.4 bytes per row, or 8.06 GB for 200 million rows on three nodes |
| Rows in log order | about 14 | Rejected. Each `LRANGE` would scan the whole state, and the oracle reads list by list |
| Sort each run by identity | about 13.5 | Rejected. It saves 0.35 GB, but a list would change its order at a flush |
| Ranks within time slices of 8,192 rows | about 17 | Rejected. It saves 0.1 GB for a dictionary of 16 times the size |
| **A rank among the segment's identities** | 18.3 | Built |
| Store the checksum's difference from its expected value | 32 fewer | Rejected. A row that the database moved to a wrong key would decode with a valid checksum |

So the goal of 7.5 GB is out of reach while a trial stores 200 million rows with their checksums.

A segment begins with each client's range of sequence numbers, and a row stores its index in those ranges. The code knows only a 4-byte
group and an 8-byte counter, loses no bit, and falls back to packed columns for other values. The rank's width follows the segment's size,
so a memtable now ends at 126,976 rows (17 bits) instead of 524,288 (20 with the last batch). A sparse index at the segment's end replaces the pointers,
run headers are Elias gamma codes, and blocks have 32 KiB. These four changes share one format and were measured together: 14.29 bytes in
`DiskModelTest`, and 14.33 in a full trial, where faults leave gaps in the ranges.

Truncated tails keep 16 MiB instead of 64, which is 0.15 GB less by arithmetic.

## What four times as many segments would have cost

| Cost | Remedy |
|---|---|
| A round's cursor has an entry per segment | Entries cover at least 8 MiB |
| Each flush checked every segment's file version | One `stat` per file |
| Each flush rewrites the checkpoint, which has 20 MB with 2 million keys | A memtable holds at least as many rows as there are keys |
| Each transferred segment rebuilt the key dictionary | It is extended in place |
| `LRANGE` visits every newer segment | The last block of each segment is cached (at first of [only 256](oracle-at-full-size.md)), and `SCAN` returns keys in block order |

CPU seconds in a throwaway program under the quick compiler, one side-by-side run each on a busy machine:

| Task | Before | After |
|---|--:|--:|
| Read 5 million rows list by list | 7.9 | 1.4 |
| Read one cold list among 40 million rows | 0.01 | 0.09 |
| Transfer 40 million rows | 3.8 | 2.0 |
| Transfer 10 million rows of 1.9 million keys | 12.8 | 2.0 |

The cold list is the price, and it grows with the state. No trial reads that way.

## A full trial

One trial of `a746a530` ran 120 rounds of `disk-stall` with 400 clients on three cores, at 100,000 writes/s to finish in 35 minutes. It sent
206.4 million writes and stored 171.5 million. Every round was `zero_loss`, and no row was `log_unchecked`. Allocated blocks were sampled every 2 s.

| At the peak | MB |
|---|--:|
| State | 7,375 |
| Logs, whose retention follows the rate | 676 |
| Ledger | 286 |
| History and recording | 72 |
| Truncated tails and checkpoints | 61 |
| **Total** | **8,470** |

At the night's rate the logs take about 0.41 GB and the ledger 0.45. `kill-9` stored 95% of its writes in a short trial, which extrapolates to 9.1 GB.
A fault that stored all 200 million would take 9.6 GB, just above the target. Log files of 8 MiB would save up to 0.07 GB; that is not built.

## A wiped node at full size

One trial of `e3b75d40` at 500,000 writes/s over 8 connections, on four cores, wiped its primary at 205 million rows. The node had caught up 46 s later, under
that load, and the transfer needed no disk beyond the state itself. Both rounds were `zero_loss`. The files peaked at 11.2 GB where 11.1 were reserved, because
the restore prolonged the load from 220 to 233 million writes.
