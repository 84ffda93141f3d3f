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
