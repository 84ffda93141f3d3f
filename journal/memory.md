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
