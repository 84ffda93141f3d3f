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
