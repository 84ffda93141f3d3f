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
  With the counter in `Deployment`, a real trial had one set of threads. Its gain was not measured.

## Results

Four rounds of `kill-9` on 4 pinned cores, `e77c9385` and changes 1 to 4 alternately, three runs each. The figures are each run's median read in
seconds, at 0.4 to 3 million rows. In the last run of the new version, the virtual machine waited 327 s for its host, against at most 19 s in the others.

| Load | Before | After |
|---|---|---|
| PostgreSQL, 30,000/s in batches (change 2) | 3.5, 3.7, 2.6 | 2.1, 2.0, 3.4 |
| Valkey, 60,000/s (change 4) | 7.5, 9.4, 6.5 | 2.4, 1.7, unfinished after 100 s |
| MySQL, 3,000/s offered, of which it acknowledged under a quarter | No second round within 100 s | A second round in each run |

`benchmarks/server_rounds.py` ran once for each server, on 4 cores of a busy machine with the data in memory, and without change 5.

| | Round 5 | Last round | Its read and restore | Rounds at a reduced rate | Deleted rows found in their round |
|---|--:|---|---|--:|--:|
| Valkey, 60,000/s | 32.2 s | 67.7 s: round 30, 57 million writes | 28 s and 21 s | 24 | 20 of 20 |
| PostgreSQL, 35,000/s | 46.7 s | 47.5 s: round 27, 43 million writes | 14 s and 15 s | 8 | 20 of 20 |

Valkey missed the limit of twice the fifth round with 2.10, and had 1.81 at 51 million writes. The PostgreSQL trial was stopped when its data reached 20 GiB.

## What stands in the way

- Valkey's restore is the server's own work: it loads its file, resynchronizes fully and rewrites the file, at about 0.4 µs per row. Its read is one thread
  of the server. 200 million rows would take over two minutes per round.
- After the deletion, two PostgreSQL rounds took 178 and 198 s. A mismatch causes a complete read, a new cursor and a complete check of the restored node, the last two through the index.
- Four PostgreSQL restores fell back to a full copy, because the rewound node did not reach the primary's position. The likely cause [was fixed later](bugs/rewound-standby-copied.md).
- The gaps between a cursor's ranges cost one index probe each, and grow by one per client and round.
