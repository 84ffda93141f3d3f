# Ledger capacity

## Problem

The ledger committed 3.9 times as many acks as etcd, and the goal is 6. The benchmark had no figure
for the disk, so the remaining headroom was unknown. It now also runs three threads that only append
and fsync the same bytes.

On a machine whose disk was shared with other work, the ledger already reached 0.77 to 0.97 of that
limit. On an idle machine it reached 0.42 to 0.46, and the limit was 8.2 to 9.0 times etcd. A profile
showed the single writer thread as the busiest, encoding and checksumming each entry once per node.

## What was tried

Ratio to etcd within a round, on 8 cores of an idle machine. The first row is from another machine of
the same type.

| Version | Ratio | Kept |
|---|---|---|
| One encoding per node | 3.55, 3.78, 3.80 | |
| One encoding per broadcast | 3.98, 4.40, 4.86 | yes |
| The same with Netty's pooled allocator | 3.82, 4.19, 4.28 | no |
| The same with direct buffers for the batches, `fd08034` | 4.14, 4.18, 4.50 | no |
| The same with both | 4.29, 4.70, 4.94 | no: within the noise |

The direct buffers were expected to help, since they save a copy of every byte on each node.

## Why it stops here

The goal needs about 0.7 of the disk's limit from a closed loop, in which a node writes and fsyncs one
batch at a time. Overlapping those would complicate the one component whose correctness every count
depends on. A trial needs 60,000 acks/s, which is under 1% of the capacity.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Ledger capacity

Each system got records of 300 acks of 24 bytes, 400 in flight, on three nodes with fsync. The ledger reaches half of the
disk's limit, because a node writes and fsyncs one batch at a time.

| System | Million acks per second | The ledger's ratio within a round |
|---|---|---|
| The ledger of 0.1.0 | 17.5 (16.2 to 18.5) | |
| etcd 3.4.16 | 4.2 (3.3 to 4.3) | 4.4 (4.0 to 4.9) |
| Three threads that only append and fsync | 32 (26 to 39) | |

A ledger node of that version stored 0.75 bytes per write.

### Ledger latency

The time from a client's receipt of an ack to its commit on a ledger majority, for the slowest worker of a 40 s trial of version 0.1.0,
JIT warm-up included. It is `workers.*.ack_to_commit` in `metrics.json`. The faults are
harness faults on one of three ledger nodes. Each ledger entry gives one sample, for
its oldest outcome, so a typical ack waits less.

| Ledger node | p50 (ms) | p99 (ms) | p99.9 (ms) |
|---|---|---|---|
| Healthy | 11 | 18.4 (18.3 to 21.2) | 26 (24 to 31) |
| Killed at 15 s, stays down | 11 | 20.2 (20.1 to 20.5) | 33 (23 to 33) |
| Paused from 15 s to 30 s | 10 | 20.1 (19.2 to 20.1) | 29 (26 to 32) |
| Restarted with an empty disk at 25 s | 11 | 20.1 (19.2 to 20.1) | 28 (24 to 37) |

No client stalled, and the goal for p99 is 25 ms. The faults add little, because the other two nodes form a majority. An ack waits up to
`ledger.batch_interval` (15 ms) before it is sent.

### Measurements

`LedgerBenchmark` runs three nodes and their writers in one JVM, over loopback and real files. These
are three runs of version 0.1.0 with 2 streams and 1,000-byte entries, on a 32-vCPU AMD EPYC VM that was heavily
loaded by other work. The paced load is one entry per stream every 10 ms; 672,000 entries equal
56 minutes of it.

| Measurement | Median (range) |
|---|---|
| Commit 672,000 entries, unpaced | 5.8 s (4.5 to 5.9) |
| CPU of nodes and writers, paced | 0.28 cores (0.28 to 0.33) |
| Append to commit, p99, paced | 7.9 ms (6.7 to 8.9) |
| Catch-up with an intact disk, paced, without JVM start | 0.54 s (0.52 to 0.58) |
| Catch-up with an empty disk, likewise | 2.0 s (1.7 to 2.1) |
| Append to commit, p99, during that catch-up | 10.6 ms (8.4 to 15.7) |
| Seal, then read and check every entry | 1.5 s (1.3 to 1.6) |

```sh
mvn -q -pl harness/ledger -am package -DskipTests \
  dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xmx512m -XX:+UseSerialGC \
  -cp "harness/ledger/target/test-classes:harness/ledger/target/classes:$(cat harness/ledger/target/classpath)" \
  org.lossmeter.ledger.LedgerBenchmark EMPTY_DIRECTORY 2 672000
```

`LedgerBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `benchmarks/run ledger`.
