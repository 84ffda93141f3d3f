# A trial's memory

## Problem

A full trial's processes summed to 1.9 GB of peak resident memory, and the target is 1.4 GB. Even a ledger node had
62 MB of anonymous memory with the class data archive, more than without it.

## What was tried

Variants ran side by side on an 8-core virtual machine, with two rounds at 60,000 writes/s for 36 or 55 s, once each.
Figures are the sum of peak resident memory in MB, which counts a shared page once per process.

| Change, by itself | Before | After | Kept |
|---|--:|--:|---|
| `MALLOC_ARENA_MAX=1` | 1,502 | 1,496 | no |
| No transparent huge pages | 1,502 | 1,428 | no: 2% more CPU |
| Netty's pooled allocator with 1 MiB chunks | 1,524 | 1,489 | no: within the noise |
| A young generation of 4 MiB, and 20% instead of 40% free after a collection | 1,524 | 1,339 | see below |
| No relocation of the archive | 1,481 | 1,454 | yes |

The JVM maps the archive at a random address by default, and rewrites its pointers. Without that, a ledger node has 43 MB
of anonymous memory instead of 62, and shares the rest. The sum hides most of this gain. The price is that the archive's
address is predictable.

A fixed young generation would not suit an agent with a heap of 1 GiB, so the kept version starts at 8 MiB and grows to an
eighth of the old generation.

## Result

Alternating 45 s trials of a load that was not used above: async, `replica-lag`, 300 clients, 50,000 writes/s, 20-byte
payloads and key skew 1.2. The new build also has the [denser log](disk-use.md) and the new request parser.

| Seeds 1, 2, 3 | `92a3dd2` | New |
|---|---|---|
| Memory (MB) | 1,487, 1,598, 1,621 | 1,374, 1,424, 1,355 |
| CPU per write, warm-up included (µs) | 45.6, 46.8, 34.4 | 47.2, 44.3, 38.7 |
| Write latency, p50 (ms) | 20.2, 21.1, 17.7 | 20.1, 19.2, 18.2 |

Trials of 324 s at the full rate took 1.6 and 1.7 GB, and up to 1.75 with rounds, so the target is missed. About 100 MB of the
difference is in the ledger nodes, which get the optimizing compiler from three minutes on.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Memory and disk

Commit `887bef4` has a denser log and smaller heaps than the commits above, and a slower final read. The table is from one
8-vCPU virtual machine. CPU per write and median latency did not change beyond the noise.

| Figure | `887bef4` | `92a3dd2`, without those changes |
|---|---|---|
| Sum of peak memory: 45 s, two rounds, 50,000 writes/s (MB) | 1,374 (1,355 to 1,424) | 1,598 (1,487 to 1,621) |
| End of load to verdict, 13 million writes (s) | 1.74 (1.41 to 2.07) | 1.60 (1.15 to 1.72) |

A 324 s trial at the full rate uses 1.6 to 1.7 GB of memory. At full size, a node stores 31.8 bytes per write, which
`DiskModelTest` measures on one segment. That extrapolates to 19.6 GB for a trial, and placement reserves 21.3 GB.

### A full-size trial

Two trials of version 0.1.0 with 200 million writes in real time (56 minutes), `conditions.timeout_share: 1.5%`,
`database.calibration_loss: 0.01%` and `power-cut` after 54 minutes. A worker was killed after 10 minutes and a ledger
node after 40. They ran at once on 8 cores each, while other work used the remaining cores and the disk.

| Figure | A connection per client | 8 connections |
|---|---|---|
| Issued | 200,010,502 | 200,004,008 |
| Planted and lost | 19,563 | 19,405 |
| Planted and unanswered | 301 | 304 |
| Other lost writes | 0 | 0 |
| Unanswered | 1.6% | 1.5% |
| Uncovered | 1,064, none absent | 600, of which 94 absent |
| CPU per write | 24.7 µs (1.5 cores) | 9.1 µs |
| The database nodes' share | 8.9 µs | 3.5 µs |
| Wait for the last replies | 4.2 s | 0.1 s |
| From then to the verdict | 8.5 s | 8.6 s |
| Set-up | 14.2 s, with a 10 s connect timeout | 2.5 s |
| Teardown | 3.9 s | 3.4 s |
| Sum of the processes' peak memory | 1.9 GB | 1.8 GB |
| Largest database node, minutes 15 and 53 | 237 and 247 MiB | 247 and 249 MiB |
| Largest worker | 116 and 126 MiB | 115 and 125 MiB |
| Largest ledger node | 110 and 110 MiB | 108 and 108 MiB |
| Largest ledger backlog, with no client stall | 1.0 KB | 2.7 KB |
| Disk | 23.1 GB | 23.2 GB |
| Recording | 1.1 MB | 1.1 MB |

Teardown deletes all that data before the command exits, and this disk discards freed blocks synchronously
(journal/teardown.md).
