# Admission by measured use

## Problem

A light trial reserved 1.3 cores and 2.2 GB and used about 0.6 and 0.7. A full one reserved 1.7 cores and used 1.25. The excess was the only
protection on a slow machine, and it did not protect against starts: in a night of 313 trials at once, 21 ledger nodes started together on
each 2-core machine, 127 attempts lost their ledger's majority within six minutes, and each rerun started three more nodes there.

## What a trial uses

`benchmarks/campaign_density.py`, single runs. Cells are millicores during the load, for all processes of a role.

| Load | Database | Workers | Ledger | Controller | Core-seconds outside the load |
|---|--:|--:|--:|--:|--:|
| 4,000/s, 6 trials on 4 cores | 180 to 350 | 115 | 80 | 57 | 14 |
| 60,000/s, 2 trials on 4 cores | 495 | 600 to 690 | 100 | 53 | 16 |
| MySQL at 100/s, 3 trials on 2 cores (overloaded) | 310 to 420 | 80 to 150 | 45 to 70 | 80 | 25 to 33 |

The same light trial took 12.9 core-seconds per round on 4 cores of a busy machine, and 21 on a machine whose 32 vCPUs all ran trials (with six rounds
in place of ten). No constant suits both, so the estimates describe the faster case and the measurement covers the rest.

| Light trials on 4 cores, without a limit on starts | Inconclusive rounds |
|---|---|
| 6, faster machine | 1 of 120, in round 1 |
| 6, slower machine | 1 of 36, in round 1 |
| 8, slower machine | 15 of 48 |

## Options

| Option | Decision |
|---|---|
| Measure the trials' own processes | Rejected by reasoning: it misses other programs and stolen time, and reads low on a saturated machine. The agent reports `/proc/stat` for its allowed cores |
| Scale the reservations by use divided by reservation | Rejected by reasoning: one ledger node on a half-busy machine gives a factor of 16. The measured use is taken as it is, and only further trials are scaled, by at most 2 |
| Admit more than the estimates allow when use is low | Not built. A load with stages, a burst or `rate: auto` uses little at first |
| Lower the limit by the excess over 85% | Built, but a saturated machine shows an excess of only 15%, and went from 21 trials to 19 in `MeasuredAdmissionTest`. It now halves |
| A hard limit of 50% on machines with only ledger nodes | Depends on the order in which a spread trial's processes are placed. It is a preference of the packer instead |
| Limit set-ups only where workers and database nodes run | The first version. It left out the ledger's machines, which failed first. The limit counts processes on every machine |
| Stop at the first trial that must wait for a set-up | Ledger nodes fill one group of three machines at a time, so 300 trials would start two at a time. Later trials pass |

## Waiting in a round

A light `kill-9` or `pause` round, from its recording: 5.0 s of load window, the fault's own steps, 3.0 s of detection, 4.5 s of settling, a read of 0.6 to
1.3 s and a restore of 0.4 to 1.7 s. The window and the settle time are evidence that the rules check, and the detection timeout is the user's. The
controller's own gaps add up to less than 0.2 s. A settle time of 4 s would gain 3% and halve the margin for a late promotion, so no wait was changed.

## Result, and what stands in the way

docs/measurements.md has the runs. They also include the shared ledger JVMs, which took a round from about 12 to 10.5 core-seconds; the rest of the
factor of 1.9 is density. The target of 200 rounds per allotted core-hour is missed in those 6-minute campaigns, which spend a minute on their ramp. With
42 trials of about 180 s on 32 cores, a long campaign should give about 260, which was not measured. At 10 core-seconds per round and 85% use the limit is 306, so
400 needs a cheaper round, not a denser packing.

MySQL misses its 240 by far. Two trials of six rounds, one at a time on 2 cores, took 28 core-seconds per round and gave 72 rounds per core-hour; 240 allows 12.7.
At 100 writes/s the servers used 0.42 cores, the workers 0.11 to 0.19, the agent 0.11 to 0.19 and the controller 0.11. Three such trials on 2 cores
were overloaded, and six of seven attempts were inconclusive. That campaign of two ended after 0.91 times its estimate, which now adds 15 s of set-up and 6 s per round
for real servers. Those two figures come from MySQL alone.

Staggered starts and the guard against a full disk ran only in virtual time: trials of a few minutes are too short to be staggered.
