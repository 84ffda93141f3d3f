# The built-in database's state store

## Problem

A full trial puts 200 million 24-byte values under 100,000 skewed keys on each node. The log and the state together may
take 64 bytes per write, of which the two copies of the value take 48. Memory must not follow the row count, a restart
must beat failure detection, a rejoining node must undo applied rows, and the final read must run in parallel although
the hottest key holds 8% of the rows.

## Layout

Only the last option was built. The others were rejected by arithmetic, not by measurement.

| Option | Assessment |
|---|---|
| An LSM or B-tree library, keyed by (list, index) | A key per row uses up the 7 bytes that the log leaves, and compaction rewrites rows that never change. A library with its own file access would also escape the emulated power cuts and disk stalls. |
| A file per key | 100,000 files to fsync at each checkpoint. The hot key is one file. |
| Pointers into the log | About 37 bytes per write, but the state would no longer be evidence apart from the log, and `log_only` and `state_only` would mean little. |
| Append-only segments, grouped by key | Chosen. Every byte is written once. |

[The size of the state](state-size.md) later replaced the pointers and the sizes in this paragraph.
A 16 MiB memtable becomes one segment of 4 KiB blocks. Each run of a list points to the block of its previous run, so
memory holds only a length and one offset per key. A sparse block index, the first idea, would have grown with the rows.
The backward pointers also make the undo cheap: scan the removed segments once and restore each key's pointer. Segments
have equal sizes whatever the skew, so their boundaries divide both the state and the log among readers.

Results of `DatabaseBenchmark`, on a shared 32-core machine:

| Rows | Log, B/write | State, B/write | Peak resident memory, MiB | Restart, s |
|---|---|---|---|---|
| 1.8 million | 33.1 | 25.0 | 228 to 264 | 0.93 to 4.68 |
| 15 million | 33.0 | 25.3 | 242 to 247 | 2.15 |

Restart time followed the machine's load average (13 to 370), not the rows: it was about 1 s whenever cores were free.
Replay is bounded by the memtables. This benchmark was not run at 200 million rows, for lack of disk.

## Compression against CPU

Commit `f809903` compresses every frame with zstd level 1; the next commit removes it. The primary compresses a batch
once, and replicas store the same bytes. Each pair below ran at the same time, to share the machine's noise: 1.2 million
writes at 60,000/s over 400 connections.

| Group commit | CPU of three nodes, µs/write, plain | With zstd | State + log read, s, plain | With zstd |
|---|---|---|---|---|
| 2 ms | 22.8 | 24.1 | 0.60 | 0.71 |
| 2 ms | 24.4 | 25.4 | 1.03 | 1.53 |
| 2 ms | 9.7 | 10.0 | 1.80 | 2.54 |
| 10 ms | 15.9 | 16.0 | 0.99 | 1.05 |
| 10 ms | 7.3 | 8.5 | 2.80 | 3.40 |
| 10 ms | 6.5 | 7.1 | 2.81 | 3.11 |
| 10 ms | 7.9 | 8.5 | 1.81 | 3.56 |

The low CPU figures come from the most overloaded minutes, when starved threads handled larger batches. Compare only
within a row.

Disk fell from 58.1 to between 36.0 and 37.5 bytes per write, which would meet the goal of 40, although 12 bytes of each
value are random. CPU rose in every pair, by a median of 0.6 µs per write, and the reads took a median of 21% longer.
CPU per write decides how many machines a night needs, so zstd was removed.

## Packed columns and batch apply

The figures above are for plain frames. A profile of that version showed about 0.6 µs per row and node in the key
dictionary, the memtable and the flush. Nearly all of it was cache misses, because a node wakes up every 20 ms with cold
caches. Commits `9dcf938` and `7ebb201` changed three things. They share their data structures, so their CPU was
measured by thread and not one change at a time.

- A frame stores lengths, run headers and the leading 4-byte fields of its strings as bit-packed differences from the
  frame's minimum. No code knows what a probe is.
- A batch is applied in passes over arrays. Keys of up to 7 bytes are inline in the hash slot, and the first probe has no
  branch, so that misses can overlap.
- The memtable is in log order. The flush groups rows with a counting sort, and `LRANGE` builds its links on demand.

Old and new ran side by side on 4 cores each, three times, at 60,000 writes/s over 8 connections. Thread figures cover 10 s after the
first minute.

| µs per write | Plain | Packed |
|---|---|---|
| Event loops of two replicas | 1.51, 1.59, 1.60 | 1.01, 1.06, 1.12 |
| Event loop of the primary, which also encodes | 1.47, 1.55, 1.63 | 1.22, 1.24, 1.36 |
| Three flush threads | 0.57, 0.59, 0.62 | 0.45, 0.46, 0.47 |
| Three nodes, whole 73 s load with JIT warm-up | 7.34, 7.40, 7.91 | 6.67, 6.79, 7.03 |

| Encoding, 200 million rows, one trial each | Bytes per write |
|---|---|
| Plain | 57.2 |
| Every field packed, and keys padded to a whole field (`9dcf938`) | 35.8 |
| **Packing ends at the first field that needs 32 bits** | 38.0 |

Reading and decoding the first packed format took 16 and 20 s of user CPU, and the second 11 s on a less busy machine,
so part of that difference is noise. With payloads of 8, 1,024 and 16,384 bytes (90%, 9.9%, 0.1%), one pair of
trials gave 284 and 272 bytes, and 10.6 and 10.3 µs, per write.

We expected the flush to gain much more. Half of it was in `System.arraycopy`, fetching values in key order. Copying
8 bytes at a time instead changed two replicas' flush threads from 1.0 to 0.8 times the plain version's (one pair each).
Replicas still count list lengths, which costs 0.02 µs per row.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Measurements

Version 0.1.0, with three processes on one 32-core AMD EPYC virtual machine that other work kept busy, with 24-byte values and 100,000
Zipf-distributed 7-byte keys. The files were in the page cache. These runs stored unpacked frames;
Performance has the disk use.

| What | Rows | Result |
|---|---|---|
| Peak resident memory of a node | 1.8 million | 228 to 264 MiB |
| | 15 million | 242 to 247 MiB |
| Kill -9 to the whole log applied, JVM start included | 1.8 million | 0.9 to 4.7 s, by machine load |
| | 15 million | 2.2 s |
| Jedis dump by `SCAN` and one `LRANGE` per key (a separate run) | 3.6 million | 4.0 s |

```sh
mvn -q -pl adapters/builtin -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/classpath
# Arguments: a new directory, writes after 600,000 of warm-up, writes per second, connections, settings.
java -cp "adapters/builtin/target/test-classes:adapters/builtin/target/classes:$(cat adapters/builtin/target/classpath)" \
  org.lossmeter.adapters.builtin.benchmark.DatabaseBenchmark benchmark-data 14400000 5000000 8
```

`DatabaseBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `benchmarks/run cpu`.
