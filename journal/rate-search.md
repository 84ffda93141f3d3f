# Choosing the rate of a real database

## Problem

At the default 60,000 writes/s MySQL acknowledged almost nothing, so the fault hit an idle primary and the trial found no
loss. No one default fits: the results below differ by a factor of 500.

## Options

| Option | Assessment |
|---|---|
| Saturate, and take a share of the throughput | An SQL client packs its queue into one INSERT, so throughput under overload is far above what has low latency. It also leaves the largest backlog. Not built. |
| Bisect | Every failed step leaves a backlog that spoils the next. Not built. |
| Double until the first failure, then confirm two thirds of the last good rate | One overload, of at most 2 times for 2 s unless the first step fails. Chosen. |

## Results

One run each, semi-sync with `ack_point: fsync`, on 32 cores with a load average of 60 to 85.

| Database | First step | Chosen rate | Search took |
|---|---|---|---|
| PostgreSQL, 100 clients | 703 | 60,000 | 8 s |
| Redis, 400 clients | 703 | 60,000 | 10 s |
| MariaDB, 100 clients | 703 | 234 | 3 s |
| MySQL, 400 clients | 703 | 59 | 7 s |
| MySQL, 400 clients | 352 | 117 | not noted |

The guess that every server sustains 703 writes/s was wrong. On MySQL the first step left 3 s of latency, and the search
halved twice more, although a fixed 235 writes/s ran with a median of 80 ms. The first step is now 352. The median at 117
writes/s was 11 ms. The search also dominated the reported latency (median 1.1 s at 59 writes/s), so a rate change now
resets that histogram.

The run at 235 writes/s dropped 119 slots as late and ended `under_load`. The suspected cause was `Thread.start` on the
worker's event loop, 200 times per reconnect. After moving it to another thread, one run at 117 writes/s dropped none.
