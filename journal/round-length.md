# The length of a round on real servers

## Problem

The load went on during a round's read and restore, so a slow round gave the next one more rows. Each round was a fifth longer than
the last. SQL passed over each new row about five times, and Valkey read every row in round trips of 32 keys.

## What a check of older rows must cost

No server offers a digest that it maintains itself, so a deleted, changed or swapped row shows only to a scan. The scan stays, and a
round grows linearly with the table. What had to go is the feedback, and every pass that adds no evidence.

| Rejected without a prototype | Why |
|---|---|
| A digest for each round's partition or keys, checked in turn | A change on a primary that is read in no such turn stays unseen |
| `DUMP` or a Lua digest on Valkey | `DUMP` compresses random bytes and blocks the server for a whole list. Lua copies each value, as `LRANGE` does |
| `LLEN` to size Valkey's pages | An existing cluster's account need not have it |
| A cursor from each client's highest row alone | MySQL cannot sort by an index on a prefix |

## Changes

1. **The rate drops to a tenth** once the read and restore overrun (`RateReduction`). It is a burst with a factor below 1, which expires
   unless the controller renews it. The full rate then runs for two windows before the fault. The lag is not measured at that point:
   it gets more time to return than the 1 to 5 s that any other late round has.
2. **SQL reads a new row once.** `takeCursor` verifies the new rows and sums the server's hash of each. After the cut, the read fetches
   only the rows that this cursor lacks, and one scan proves by count and sum that all others are still there. The scan is no
   longer streamed, so PostgreSQL may run it in parallel.
3. **PostgreSQL's restore** makes one pass over the deposed node, and asks the primary only for that node's gaps. MySQL's drops
   its second scan of the primary.
4. **Valkey's pages start small and grow**, so a round trip holds 2 MiB, and values stream through one buffer.
5. **An abandoned read ends.** Without a linear log, each new primary is read at its promotion. The controller abandoned that read
   when the cluster had settled, but the agent went on, so two complete reads shared the server. A profile showed two sets of threads.

## Wrong guesses

- Larger Valkey pages alone left 1 µs per row: Jedis held an array for each value, and the agent's small heap spent its time in full collections.
- The first version of change 5 kept its counter in `DatabaseAccess`, which is created for each request. Its unit test passed, and it had no effect.
