# The final read

## Problem

The verdict on 200 million writes is required within 30 s on 8 cores, and the goal is half the time
of DuckDB's anti-join. Three rounds of `benchmarks/run verdict` took 5.65, 6.55 and 6.66 s against
8.08, 6.16 and 5.50 s, so all missed the goal. In another trial of that size, `metrics.json` attributed
5.4 s of 6.2 s to the final read, 0.15 s to the seal and 0.33 s to the recording.

## Method

One trial of 200 million rows was kept up with `--hold`. A small program ran `BuiltinRowReader` on its
primary's state and then its log, with different sinks. Each read was a new JVM (OpenJDK 17, serial
collector). Reader and database shared 8 cores of an otherwise idle 32-vCPU AMD EPYC VM, and the
variants alternated. Every run with a collector returned the same row count for state and log. We
removed stages instead of using a sampling profiler, so the kernel's share is not broken down.

| Sink | State plus log, three runs (s) |
|---|---|
| Discards the rows: transfer, frame checksums and decoding | 1.96, 2.24, 2.27 |
| Also verifies each row's checksum | 3.27, 3.55, 3.89 |
| **`RowCollector`** | 4.76, 4.93, 5.00 |
| `RowCollector` with a write-combining cache | 3.70, 4.41, 4.78 |
| Verifies each row with one CRC32C call instead of four | 3.79, 4.02, 4.07 |
| The cache and the single call | 4.67, 4.72, 6.01 |

Moving and decoding 11.4 GB costs 2.2 s, row checksums 1.3 s and the bitset 1.4 s. A free bitset would
leave 3.6 s plus 0.85 s outside the read, against a goal of 2.8 to 4.0 s.

## What was tried

**A write-combining cache** (commit `7221f32`, removed in `7b4b3e5`). Each thread merged identities into
64-bit words in a direct-mapped cache of 32,768 entries, and only evicted words reached the shared
stripes. From the synthetic figures in [reconciliation.md](reconciliation.md) we guessed that the
bitset was most of the read. It was 28%, probably because each thread reads its own time range and
rarely shares a page.

| Measurement | Without | With |
|---|---|---|
| `ReconciliationBenchmark`, 200 million interleaved rows (s) | 3.61, 4.35, 5.31 | 2.50, 2.52, 3.00 |
| The same, scattered rows (s) | 4.39, 4.77, 4.80 | 5.72, 6.62, 6.85 |
| Whole trial, end of load to verdict (s) | 5.65, 6.55, 6.66 | 5.80, 6.40 |
| Whole trial, agent plus controller (MiB) | 337, 344, 351 | 376, 390 |

The whole trials ran beside other trials, on different VMs and not alternately, so they could hide a gain of
half a second. We removed the cache: it gains a tenth of the read at best, is 39% slower on scattered
rows, and complicates duplicate detection.

**One checksum call per row.** Copying the identity, key and payload into a buffer behind the attempt ID
was expected to save three calls to the CRC32C intrinsic. It was 0.5 s slower. It was a five-line
patch and was not committed.

## Not tried

These are reasoned, not measured.

- `sendfile` in the export would remove two of the four copies of each byte, perhaps 1 s. That alone
  does not reach the goal, and the export would have to bypass the `Storage` interface.
- Reading the database's files directly would remove the sockets, but would count what is on disk
  instead of what the primary serves.
- Reading only the state would halve the read and meet the goal, but a disagreement between log and
  state would go unnoticed.

The read is 0.2% of a 56-minute trial, so we kept both checks and accepted the miss.

## Cold cache on 2 cores

During a load on 16 cores, a script evicted the database's files with `POSIX_FADV_DONTNEED`; `fincore`
showed 145 MiB of 34 GB resident at the seal. It then pinned every process to 2 cores. The read took
12.3 s and the verdict 13.0 s, against a limit of 3 minutes. That is 0.93 GB/s from a virtual disk
whose host cache we could not control. It is one run.

## Packed frames

Everything above is for plain frames. [Packing](state-store.md#packed-columns-and-batch-apply) cut the
transfer to 7.6 GB, and we expected a shorter read. It was longer: the kernel had been only a sixth of
the CPU time, and decoding now cost more. The changes below recovered that and little more.

Each row compares three alternating runs of the reader, with the method above, on 200 million rows.
Other work kept the machine's load average between 12 and 30, so compare only within a row.

| Change | Before (s) | After (s) | Kept |
|---|---|---|---|
| Table-driven CRC32C, `ed4f089` (two runs) | 5.67, 6.71 | 5.06, 5.94 | replaced |
| Atomic bit updates instead of stripes, `a2c7dd4` | 6.22, 6.25, 6.92 | 5.88, 6.21, 7.60 | no |
| 128 ranges instead of 8, in the same commit | 5.88, 6.21, 7.60 | 6.16, 6.45, 6.52 | no |
| Batches with one 32-byte CRC32C call per row, instead of the table | 5.30, 5.50, 5.52 | 4.44, 4.51, 5.14 | yes |
| Private bitset pages per thread, `c561709` | 4.44, 4.51, 5.14 | 4.85, 5.17, 5.98 | no |
| One array per bitset page; median GC pauses fell from 0.43 to 0.31 s | 5.02, 5.02, 5.29 | 4.66, 4.93, 5.13 | yes |
| `-Xms128m` | 4.66, 4.93, 5.13 | 4.86, 4.96, 5.33 | no |
| `-XX:CICompilerCount=6` | the same | 4.48, 4.74, 5.23 | no |
| `-XX:-UseOnStackReplacement` | the same | 5.21, 5.56, 5.87 | no |
| `-XX:-TieredCompilation` | the same | 4.63, 4.70, 5.04 | no |
| One thread reads the first four parts alone (50 million rows) | 2.11, 2.38, 2.46 | 1.83, 1.90, 1.97 | yes |

A profile by time showed that the first 0.8 s ran unoptimized code on all threads, which share its
profiling counters. The last change avoids that, and cut the median CPU time from 16.1 to 9.6 s. Without
it, plain and packed frames tied on 100 million rows: 3.20, 3.52, 3.70 s against 3.21, 3.47, 3.56 s.

The single CRC32C call that had failed earlier now gains, probably because its length is constant and
rows are copied in a separate pass. Alone, the call takes 3 to 7 ns and the table 13 to 21 ns.

Three rounds of `benchmarks/run verdict`, at a load average of up to 54, took 7.01, 7.08 and 7.13 s. That
is 0.81, 0.81 and 0.83 times DuckDB's anti-join, so the goal is still missed. The plain version was not
run under that load, so the better ratio is not evidence of a gain. In an earlier trial of 5.8 s, the
read took 5.4 s, the drain and seal 0.17 s and the recording 0.14 s. Decoding, checksums and the bitset
each take roughly a quarter of the read's CPU time, so no single change can halve it.

A cold read on 2 cores took 41 s with packed frames, against 13 s before (one run each). The later trial
started on 8 cores and was pinned to two when its load ended, so the runs are not comparable, and the
cause of the difference was not established.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Time to verdict

`benchmarks/run verdict --rows N` writes the rows at 1,000,000 writes/s over 8 connections. DuckDB gets two tables of the
same row count and 8 threads. Both read from the page cache. The last column is a separate measurement.

| Figure | 50 million, `a792730` | 50 million, 0.1.0 | 200 million, 0.1.0 |
|---|---|---|---|
| lossmeter, end of load to verdict (s) | 2.7 (2.6 to 3.1) | 2.6 (2.3 to 2.7) | 5.7 (5.5 to 5.7) |
| DuckDB, anti-join (s) | 1.3 (1.2 to 2.9) | 1.3 (1.2 to 1.4) | 5.8 (4.8 to 6.4) |
| Their ratio within a round | 2.05 (1.04 to 2.13) | 1.95 (1.66 to 2.32) | 0.98 (0.90 to 1.15) |
| DuckDB, tuned bitmap query (s) | 0.36 (0.36 to 0.40) | 0.36 (0.33 to 0.43) | 1.4 (1.1 to 1.5) |
| Peak memory of agent plus controller (MiB) | 264 (264 to 267) | 247 (246 to 253) | 306 (304 to 313) |
| Disk per write, largest database node (bytes) | 37.4 | 37.4 | 38.0 |
| Set-up plus teardown (s) | 3.1 (2.7 to 3.3) | 3.0 (2.8 to 4.1) | |

For 200 million writes, 0.1.0 read 7.6 GB of log and state through the database's sockets and verified the checksum of each
row in both. DuckDB joins two integer columns that are already loaded. Decoding, checksums and the bitset each take
about a quarter of the read (journal/final-read.md).

On 2 cores, with the database's files evicted from the page cache, that verdict took 41 s (one run, pinned to those
cores when the load ended). The hypervisor may have cached the virtual disk, so expect at least the node's size divided by your disk's read rate.

`ReconciliationBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `benchmarks/run verdict`.

## Buffered identities and chunked checksums

With 120 rounds on 4 cores, the verdict took 37 s at `df14437`, and the target is 13 s. A sampling profile of a read of 50
million rows put 31% of the reader's time in the bitset, 31% in decoding and 24% in row checksums. The sockets took 8%, which
is the floor for a read through them. The machine was busy, so the shares below are relative to the former total, from
profiles taken a minute apart. Only the totals were measured side by side.

| Change | Effect |
|---|---|
| Each thread sets bits in a private table of 512-bit blocks, and merges whole words | bitset: 31% to about 18% |
| One CRC32C call for 256 concatenated rows, in one pass | checksums: 24% to about 12% |
| No branch on a group's first element | 12% to about 9% |
| Key bytes are unpacked eight at a time | 43 and 46 ns per log row to 39 and 42 |
| **All four** | 67 to 68 ns of CPU per row, to 43 to 45 |

The first buffer (`ee015c25`) locked a stripe for each word. A throwaway loop over 10,000 interleaved clients then took 173
instead of 31 ns per row. Batches and a table that grows (`dc2277ce`) made that 25. The price remains for rows without any
locality: 134 instead of 74 ns in random order, and 97 instead of 45 with 100,000 clients. That buffer also first filled after
the JIT's warm-up, and a cold read of the state took 76 to 119 ns per row. Draining it from the start gave 67 to 76.

Reading only the log's last round would halve the read. It was not built: a write that is only in the log's older part would
count as lost, and damage there would go unnoticed.

| End of load to verdict | `df14437` | Now |
|---|---|---|
| `benchmarks/run verdict`, 8 idle cores each, at the same time (s) | 7.4 | 5.0, 5.5 |
| Its ratio to DuckDB's anti-join | 1.26 | 0.91, 1.07 |
| 120 rounds on 4 cores (s) | 37 (22 to 50), on other machines | 12.5, one run |

The last run had 120 rounds of `kill-9` and 214 million stored rows, written at 240,000 per second on a busy machine, and was
pinned to 4 cores in its last round. The read took 6.8 s and the recording 2.4 s. A trial at the night's rate has a longer
ledger to replay.
