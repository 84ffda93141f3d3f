# Disk use and its reservation

## Problem

A full trial used 23 GB and reserved 42, so a machine with 24 GiB free refused it. The target is 18 GB, reserved
within 10%. That is 30 bytes per write and node, of which 24 are the two copies of the random payload and checksum.

## Options

| Option | Bytes saved per write and node, by arithmetic | Decision |
|---|---|---|
| Keep only the log's recent part | up to 21 | Built later, with a [state transfer](log-retention.md). |
| Recompute checksums instead of storing them | 8 | Not built. The database would vouch for its own rows. |
| Keys: the common prefix once, and half a byte per digit | 3.5 | Built |
| Sequence numbers as differences within a client | 2.2 | Built. It pays in a log batch, but hardly in a state block, where few clients repeat. |
| State blocks of 64 KiB | 0.5 | Not built. `LRANGE` would decode eight times as much. |

The two that were built were measured only together. `DiskModelTest` writes one segment with the sequence numbers of a
full trial's end and finds 31.8 bytes, against 38.1 in the former full trials. With the ledger, that extrapolates to
19.6 GB, so the target is missed. No full trial was run.

| Three alternating runs | Before | After |
|---|---|---|
| Bytes per write and node, 13 million writes at 500,000/s | 35.3, 35.4, 35.4 | 29.5, 29.6, 29.6 |
| End of load to verdict there, with the [heap options](memory.md) too (s) | 1.15, 1.60, 1.72 | 1.41, 1.74, 2.07 |
| Decoding a log row, in a throwaway loop on a busy machine (ns) | 11, 15, 16 | 22, 23, 35 |
| Lost under async in two rounds of `replica-lag` at 50,000/s | 196,875; 197,048; 197,805 | 197,309; 197,591; 198,698 |

So the price is a slower read, and about as much CPU in the nodes as [the new parser](rounds.md#cost) saved. We chose the
disk, because it decides whether a trial runs at all.

The presets size a congested link and a damaged tail in bytes. A log that is a quarter smaller would have been less
congested, so both are scaled by the same quarter for the built-in database.
`benchmarks/detection/simulate` then still caught the ten bugs that it had caught before. Seven took as many failovers as
documented, and the others 35 instead of 108, 114 instead of 460, and 426 instead of 294. The real trials were not repeated.

## The reservation

A constant overhead per write cannot be both tight and safe: batch headers depend on the rate, and the packed widths on
clients, keys and skew. `DiskModel` follows the encoding instead. It exceeds the measured size by 6% for the default load
and by 1 to 15% for four others. We had expected at most 10% for all; the test now allows 15% for three of them.
A ledger node was given 8 bytes per write and used 0.75, so its estimate now counts a record per client and batch.

A full trial reserves 21.3 GB, and needs 25.1 GB free because placement uses 85% of a disk. A rebuild deletes a node's files
first and needs no more. A `snapshot` step doubles the estimate. Truncated tails are kept as CSV and are not in the model.

## Duration

`load.writes` makes up for the slots that an outage skips, which the estimate ignored. Seconds skipped per round:

| Fault | 8 rounds at 2,000 writes/s | 40 rounds at 60,000 |
|---|---|---|
| The three partitions, `pause`, `disk-stall`, `crash-restart` | at most 0.5 | 0 for `split-brain` |
| `apply-lag`; `kill-9` | 3.2; 3.7 | 3.4 for `kill-9` |
| `cluster-power-cut` | 5.6 | 5.2 |
| `double-failure` | 5.1 | 8.7 |

We had guessed one detection timeout for every fault, but clients keep sending to a silent primary. The estimate is now
zero unless the fault ends a process, and then the detection timeout or the waits that follow, whichever is longer.
It is too high for `crash-restart`.

## Truncated tails

Each restore adds a CSV file with the rows that the old primary alone had. They reached 1.6 GB in one trial. Compression would
still grow with the rounds, and would block the node's thread, so a node now keeps 64 MiB of them, which the model includes.
The recording lists every lost write anyway.

Three full trials without that limit used 17.2, 17.9 and 18.6 GB for 165, 164 and 181 million stored rows. At 31.6 bytes per row
and node, the limit gives 16.1, 16.0 and 17.7 GB by arithmetic. A trial with the limit used 20.6 GB for 214 million rows, so one
that stores all of 200 million needs about 19.4 GB, and misses the target of 17.

The model now counts the distinct keys of a segment and the distinct clients of a batch under their skew. A full trial reserves
21.1 GB: 9% above that worst case, but up to 32% above a fault whose outages discard a fifth of the writes. We did not discount
those writes, because a failover that is faster than planned would then fill the disk.

## Large payloads

With 16 KB payloads a trial used 15.2 GB where 10.4 were reserved. We suspected a third copy of each row. It was the row count: a trial of
three rounds at 300 writes/s, on a busy machine, took the modelled 31.7 KB per row and node, but stored 22,420 rows instead of 10,800. Its
reads and restores had stretched the load from 36 s to 77 s. Redis behaved alike, with 27,489 writes.

Doubling every trial's rounds would make a night's trial outgrow 24 GiB, so the factor rises from 1 to 2 with the mean payload, up to 4 KB. It
rests on those two ratios, 1.46 and 2.08, and is no limit: rounds that are slower still can fill a disk, which ends the attempt as `harness_failed`.
