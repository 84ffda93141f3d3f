# The size of recordings, and the check of each round

## Problem

A real trial of 120 rounds and 400 clients had a recording of 45.8 MB: 20.8 MB of reads and 17.3 MB of markers. Each read
repeated older ranges. With 10,000 clients and 120 rounds the controller exhausted its heap after the last round.

The controller also had a loss calculation of its own. It omitted dead workers, log-only writes and anomalies, so an attempt
that then lost its ledger majority hid 295 lost writes.

## Files

A read now stores only its difference from the rows that the previous round verified.

| Markers and reads of that trial | Bytes |
|---|---|
| Plain CSV | 38.2 million |
| The same files in gzip | 7.3 million |
| Differences from the verified rows, as lists of deltas, in gzip | 2.0 million |

`RecordingSizeBenchmark` gives 9.2 MB in total, with `trial.json` unindented (0.7 instead of 1.1 MB). The goal of 4 MB is out
of reach while `outcomes.csv`, `state.csv` and `log.csv` stay plain text: they take 6.2 MB. A binary format was not tried,
because the recount in SQL must read the markers and reads. Up to 50,000 lines keep the plain files, so scripts for small
trials keep working.

## Memory

A marker was an object in a list and in a hash map, and a client's single range took four objects. Markers are now
gamma-coded per step, and a single range is one number in a primitive map. The trial with 10,000 clients then finished with
120 clean rounds, and its controller peaked at 371 MB resident. Its recording has 59 MB, of which 47 MB are outcomes.
Clients times rounds are limited to 2 million.

## The check of each round

The controller now calls the checker. Passing it everything so far would repeat up to 10 core-seconds in each round of a full
trial. It passes only the round's outcomes and markers, its reads, and the previous read. The rules on load, steps and unplanned
events do not run: they cannot reveal a loss, and the clean rounds of an invalid attempt are no evidence anyway.

A dead worker cannot report how much of its stream is committed. The highest length on any ledger node may vanish with that node,
and the lowest may lack committed acks. The controller waits until a majority reports the same length, as the seal does.

`RecordingSizeBenchmark` was removed; run it from commit 5596a565. Its nearest successor is `recording_bytes` in
`metrics.json`.
