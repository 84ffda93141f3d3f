# Reconciliation

## Problem

A full trial ends with 200 million rows in the new primary's log and the same rows in its state. The
log is in commit order, so clients interleave. The state is read key by key, so identities have no
locality. Every row's checksum must be verified and every duplicate found, within 1 GiB.

A preliminary run showed that a general join is too large: DuckDB's anti-join of two such tables took
8.9 s and 9 GiB on 8 threads. Sequence numbers are dense, so one bit per write, 25 MB, is enough.

## Design

`RowCollector` reduces rows to bits and then to ranges. Everything after it (the recording, the
classification, the loss windows) works on ranges, so its cost depends on the number of gaps and not
on the number of writes. The decision was how several threads should set the bits.

## Method

`ReconciliationBenchmark METHOD ORDER WRITE_COUNT 8`, in core's test sources, generates rows for 400
Zipf-distributed clients and omits one in 10,000. The three collectors then reconcile and compare the
lost set by identity; every run matched. Each run is a new JVM (OpenJDK 17,
`-XX:+UseSerialGC -Xms64m -Xmn16m`) on a 32-vCPU AMD EPYC VM that was also running other jobs (load
average 5 to 17). Methods alternated, three runs each. Wall time is min / median / max, and the other
columns are medians. Times include generating the rows, and exclude disk and network.

| Rows | Method | Wall s | CPU s | Peak RSS MiB |
|---|---|---|---|---|
| 200 million, interleaved | Generate only | 1.02 / 1.05 / 1.09 | 7.5 | 40 |
| | Verify checksums (the roofline) | 1.54 / 1.55 / 1.83 | 11.4 | 41 |
| | **Shared striped bitset** | 4.48 / 5.22 / 6.18 | 27.2 | 125 |
| | Bitset per thread | 2.89 / 3.00 / 3.20 | 19.4 | 140 |
| | RoaringBitmap per thread | 4.62 / 4.63 / 4.95 | 30.6 | 149 |
| 200 million, scattered | Verify checksums | 1.76 / 1.82 / 1.96 | 12.0 | 41 |
| | **Shared striped bitset** | 5.12 / 5.31 / 5.38 | 34.6 | 108 |
| | Bitset per thread | 7.35 / 7.63 / 8.38 | 51.9 | 299 |
| | RoaringBitmap per thread | 14.27 / 14.70 / 15.03 | 101.8 | 423 |
| 2 billion, interleaved | Verify checksums | 14.45 / 15.01 / 15.75 | 107.5 | 41 |
| | **Shared striped bitset** | 24.02 / 25.29 / 29.53 | 171.7 | 476 |
| | RoaringBitmap per thread | 32.99 / 34.32 / 35.99 | 254.3 | 643 |

The two alternatives are `PerThreadCollector` in commit b9e129d, removed in 0ef2746. Neither detects
duplicates, which favors them.

## Choice

We kept the shared bitset. For one scan in each order it ties with per-thread bitsets (10.5 s against
10.6 s) and beats RoaringBitmap (19.3 s). Memory decided it: on scattered rows every thread touches
every page, so private sets cost a full copy per thread. Ten times the rows took 4.8 times as long,
because start-up and JIT compilation weigh on the smaller run.

It misses the roofline by 1.7 times on 2 billion rows and about 3 times on 200 million. On 200 million
interleaved rows it was the slowest of the three in this series.

## Steps, including the wrong ones

These are wall times for 200 million rows, from single runs unless a count is given.

| Step | Interleaved s | Scattered s |
|---|---|---|
| Nested hash maps, one array per page | 3.9 | 10.7 |
| One flat page table and word array; lookups and bit updates in separate loops | 8.0 | 8.6 |
| The same with a young generation too large to be collected | 3.4 | 5.2 |
| Normal heap, no per-row writes to small objects (CRC32C state, row counter, the generator's buffer) | 3.5 | 4.0 |

The second step made interleaved rows slower. The third showed why: the cost disappeared without
garbage collection, which points to false sharing after compaction packs different threads' objects
together. Under that same large heap the first version took 3.8 s and 7.5 s, so the flat table alone
is worth about 30% on scattered rows.

Interleaved times still range from 2 s to 9 s between identical runs, and we did not find the cause.
A profile of one slow run had most of its samples in `flushBatch`. Three guesses failed:

- Padding the batch counters: 3.0 to 6.8 s, against 3.9 to 7.2 s (5 runs each). Reverted.
- Offsetting pages by a cache line: 3.3 to 8.3 s, against 2.8 to 8.3 s (8 runs each). Reverted.
- Merging the two loops again: medians of 2.9 s against 4.2 s interleaved (5 runs each), and 5.1 s
  against 3.8 s scattered (3 runs each). It looked like the fix, but the final series above shows slow
  runs again. We kept it as the simpler code. The two-loop version is commit 3258c2e.

The collector needs the optimizing compiler. With `-XX:TieredStopAtLevel=1`, scattered rows took 17.5 s.

Pages have since become separate arrays again, behind the flat page table, because growing one array per stripe
lengthened garbage collection. [final-read.md](final-read.md#packed-frames) has that comparison on real rows, and two
more alternatives to the stripes.

`ReconciliationBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `benchmarks/run verdict`.
