# The oracle at full size

## Problem

The oracle dumped each primary completely, again and again. A round lasts 28 s, and at 60,000 writes/s a rehearsal of only 5 million
writes already had no dump after the cut in three of its four round reads. [Earlier attempts](whole-night.md#the-oracle-at-full-size) also failed
because the final dump delayed the role polls.

## Incremental dumps

A dump of over a million rows now continues an earlier one, of any node. It reads each list from the last value that the earlier dump
had. If that value differs or a list is shorter, it tries an older dump, and finally reads everything. A missing row shifts the later
ones, so it shows too. A row that is overwritten in place shows only in the final dump, which is still complete.

These are the dumps under load in the first minutes of two full-rate trials that shared 7 cores, one run each:

| Change | Duration of a dump |
|---|---|
| Incremental, with pipelines of 500 commands | 2 to 13 s |
| Pipelines of 2,500 | 3 to 7 s |
| Six connections | 3 to 8 s. Wrong guess: round trips were no longer the limit |
| The built-in database sums unread replies only over bulk readers. Each `LRANGE` had visited all 400 writers | 1 to 2 s, and up to 10 s in a few |

Three more changes follow from arithmetic, and were not measured alone:

- The built-in database cached the first 256 segments that `LRANGE` visited, which is 33 million rows. Each later segment would have been
  opened and decoded again for each of 100,000 keys. The cache now has soft references instead of a count.
- It reads a page from the list's end, so the busiest list's 800 pages would have decoded 6 billion rows. A list now has about 16 at most.
- Sets of identities are ranges. As bit sets they took 25 MB each, and the check of a round makes about 75 of them.

A primary whose role polls time out during the final dump no longer counts as unsettled. A restart would fail that dump.

## Result

Two trials ran side by side on 7 cores of a busy machine, with their files on a tmpfs: 400 clients, 60,000 writes/s, 200 million writes and
120 rounds. The product was `95ab930d` with the two changes to the built-in database in `1c7d7875`. Neither trial had a violation.

```sh
echo '{}' > empty.yaml
oracle/run trial --file empty.yaml --set load.clients=400 --set load.rate=60000 --set load.writes=200000000 --set fault.count=120 \
  --set replication.mode=semi-sync --set fault.type=pause --output out/safe    # or async and one-way-partition
```

| Figure | Safe `pause` | Async `one-way-partition` |
|---|--:|--:|
| Writes on the wire; acks | 200,028,500; 166,786,746 | 200,040,774; 198,982,809 |
| Rounds | 120 `zero_loss` | 120 `loss` |
| Misclassified writes | 0 | 0 |
| lossmeter's bounds | 0 to 0 | 33,002,125 to 33,216,342 |
| The oracle's loss on the primaries that lossmeter read | 0 | 33,002,125 |
| Its further loss on unread primaries | 0 | 107,100 |
| Reappeared writes | 0 | 44,506 |
| Intermediate reads without a dump of the oracle | 9 | 10 |
| Dumps under load; their median and maximum | 1,171; 1.1 s and 10.4 s | 1,071; 1.7 s and 7.1 s |
| Load; final dump; check | 57 min; 217 s; 257 s | 57 min; 215 s; 277 s |

The async bounds differ because of `unread_primary`; in the two such rounds that were examined, a switchover came just before the fault.
Each tap file has 0.9 GB, and each check used about 10 GB of an unconstrained heap.

The command did not run from end to end on one build. The tap and the dumps were those of `1c7d7875`, whose check was estimated at over 15 minutes. So a Java agent made each
running oracle export its dumps, role periods and running findings instead, and `TrialChecker` of `d1839dfd` checked those with the tap file. The
running oracle still repeated `analyze` on an intact and a damaged copy. The scenario's expectation of no uncovered write was read from the figures.

`d1839dfd` then ran whole trials of all twelve faults, safe and async, each with three varied rounds and 40 clients at 1,500 writes/s. None of
the 24 had a violation, and all bounds were equal. The 36 safe rounds were `zero_loss`. Of the 36 async ones, 26 lost 77,353 writes and the rest none, including
all six of `kill-9` and `crash-restart`.
