# Running on many machines

## Choosing the rate

The aim was 300 trials at 60,000 writes/s on 1,000 machines. One-core machines give each trial 3.3
cores for ten JVMs, three agents and the network tunnels. Rehearsals with 9 trials on 29 of them:

| Rate | Class data archive | Result |
|---|---|---|
| 60,000 | | Not run: placement fits 5 trials |
| 20,000 | mostly missing | 2 of the first 8 attempts lost their primary before the fault; set-up 8 to 19 s |
| 20,000 | present | 3 of 12 attempts had an unplanned failover; set-up 3 to 10 s |
| 10,000 | partly present | 9 of 9 conclusive |
| 10,000 | missing (8 trials, 27 machines) | 1 of 8 lost its primary before the fault |

The guess was that JVM start-up bursts starved the primaries, so the large run used 10,000 writes/s
and archives made beforehand. The guess was at best incomplete: 31 of its 300 trials still had an
unplanned failover, 11 of them after the planned one.

## What the large run showed

All 20 early failovers had the cause `unreachable`. They were eight times as frequent where the
primary shared its core with at least four other processes (11 of 37, against 9 of 263). Placement
used only 826 of the 997 machines, so spreading further seemed the first thing to try. Whether the
database, the agent's proxy or the tunnel stalled for 3 s was not established then.

No count suffered: such a trial is inconclusive, and three of them were calibration trials that
still found exactly their planted writes.

## Finding the cause

Pinning did not reproduce it: five trials on four agents, each pinned to one core of a large machine,
were all conclusive at 0.8 cores a trial. Real one-core machines did, at the large run's density: 5
of 50 trials on 83 machines. Kernel counters were sampled there every second, and socket queues
every 3 s in 25 of the trials. In the seconds before a false failover, the primary's machine showed:

| Guess | Evidence | Result |
|---|---|---|
| Packet loss and retransmission backoff | No drops, no retransmission timeouts | Wrong |
| A queue in the tunnel | TCP round trips of at most 76 ms on any machine | Wrong |
| Disk, or lazily loaded images | No I/O wait, and at most 2 major faults a second | Wrong |
| JVM start-up | Failovers also came a minute into the load | Contributes only |
| The primary gets too little CPU | No idle time; 4 to 10% of the core for the primary; up to 1 MB unread in the sockets | Right |

400 open-loop clients send about 8,000 packets a second whether or not the primary reads them. The
tunnel, at a higher priority, took 20 to 30% of the core for that, and steal time another 25 to 30%.
A primary thus cost its machine about 0.7 cores where placement reserved 0.33. It kept acknowledging,
with a p99 latency of 1.8 to 2.9 s, and the manager's probe waited behind 400 sockets on the same
event loop. The wait itself was inferred from these figures, not traced.

Three smaller causes appeared:

- A probe timed out after a fixed 2 s, and so discarded replies within the 3 s detection timeout.
- `SNAPSHOT` encoded the memtables on the event loop. Two failovers came during a final read.
- A ledger node that was still starting answered its first heartbeat after about 2 s. That counted
  as a majority gap and made three trials invalid.

## What was tried

Latency is the first worker's p99 write latency, as the median and the maximum over the trials
without a lag or stall fault. A campaign had 25 trials on 83 machines, or 45 on 149.

| Build | Machines | Invalid or inconclusive | Unplanned failover, invalid, `under_load` | Latency |
|---|--:|--:|---|---|
| Before (aef2055) | 83 | 5 of 50 | 5, 0, 0 | 0.50 s, 2.9 s |
| Before | 149 | 5 of 45 | 4, 1, 0 | 0.59 s, 2.1 s |
| Even placement only (a7d18ca) | 83 | 5 of 50 | 5, 0, 0 | 0.66 s, 3.4 s |
| Coalesced flushes only, every 200 ms | 83 | 4 of 50 | 2, 2, 0 | 0.41 s, 0.9 s |
| Both | 83 | 0 of 50 | | 0.40 s, 1.2 s |
| Both, up to 500 ms, and the three smaller fixes (fc78212) | 149 | 3 of 315 | 0, 0, 3 | 0.45 s, 2.9 s |
| No coalescing; probes first, weighted placement, the smaller fixes (df3a7fd) | 149 | 2 of 315 | 0, 0, 2 | 0.61 s, 3.6 s |

The rows come from four sets of machines, and the last two include unrelated CPU optimizations. The
old build did not run on the last row's machines. Probes first, the weights and the smaller fixes
were not measured one by one.

**Using the idle machines** was expected to be most of the fix, and alone changed nothing: a primary
and two ledger nodes already saturate a slow core.

**Coalesced flushes** (8e3bc4b, removed in 5ae17b6) held a connection's writes while its replies were
over 100 ms late. That cut a lagging primary's packets from 8,000 to 2,500 a second. It was rejected
because clients must send on schedule: it withheld writes exactly during lag faults, where that can
hide loss without showing as `under_load`. The oracle found no violation in 48 trials, but it checks
only the writes that were sent.

**Probes first** is the chosen fix. Between two client connections, at most every 100 ms, the
database's event loop reads the connections that have sent `STATUS`. Answering from another thread
was not built, because a blocked event loop would then look healthy. The overload remains and shows as
latency and a lower rate: the slowest trial acknowledged 7,409 writes/s.

**Weighted placement** counts likely primaries and workers double and the third database node half
when it compares machines. Machine utilization suggested 0.7 cores for a primary, 0.4 for a worker
and 0.1 for a replica or ledger node, against reservations of 0.33, 0.2, 0.33 and 0.13. Without
weights, all three `under_load` attempts had workers on machines with another worker and a ledger
node. The two that remain offered 96.9% and 95.2% of their schedule; their workers' machines were not
examined. The goal of 0.1% is not met.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Method

All runs used the built-in database on AMD EPYC virtual machines, with TLS agents. Traffic passed through tunnels that used the machines' own cores, with a round trip of
at least 2 ms. Processor speed differed by up to a factor of 2 between machines. Each is one run.

### 38 full-rate trials on sixteen machines

examples/full-rate-wave.yaml runs all twelve faults with 409 clients at
59,900 writes/s for 300 s. Each machine had 8 cores and 32 GiB of memory, and the inventory had the
default network capacity.

```sh
lossmeter campaign examples/full-rate-wave.yaml --inventory inventory.yaml --credentials credentials --output wave
python3 benchmarks/summarize_campaign.py wave
```

| Figure | Default placement (compact) | `placement: spread` |
|---|---|---|
| Trials at once | 38 | 9, and 7 after two attempts degraded |
| Conclusive trials | 38 | 38 |
| Conclusive first attempts | 38 | 36; two ended before their fault and queued again |
| Whole campaign | 335 s | 1,531 s |
| Lost agents or invalid attempts | 0 | 0 |
| Lost under safe semi-sync | 0 | 0 |
| Planted writes reported as lost | 3,561 of 3,587 | 3,566 of 3,591 |
| Planted writes reported as indeterminate | 26 | 25 |
| Misclassified | 0 | 0 |
| Reported load shortfall, of 683 million scheduled writes | 157,892 | 9,985 |
| Set-up, median | 15 s (at most 27), with no class data archive yet | 2.6 s (at most 3.9) |

The runs below used version 0.1.0, with its verdict rules, spread placement without network admission, and clocks set
5 to 50 ms off.

### A full-size trial on ten machines

Each process had its own four-core machine, with 400 clients at 60,000 writes/s and a 10 ms group commit. The
oracle checked every identity.

| Trial | Issued | Lost, by lossmeter and by the oracle | Misclassified | End of load to verdict |
|---|--:|--:|--:|--:|
| `split-brain`, semi-sync with `fallback_timeout: 10s`, 56 minutes | 200,006,758 | 203,974 | 0 | 29 s |
| `replica-lag`, async, 15 s | 772,645 | 116,119 | 0 | |

### 300 trials at once

997 agents offered one core each. A campaign ran all twelve faults with 400 clients for 120 s: 288
trials under safe semi-sync and 12 calibration trials, without reruns.

| Figure | Result |
|---|---|
| Rate per trial | 10,000 writes/s offered; median 9,972 acknowledged, lowest 9,472 |
| Ratio to a lone trial on ten such machines (9,985/s) | Median 0.999, lowest 0.95 |
| Writes issued | 348,850,127, on 826 machines |
| Launch | All 300 placed in 2 s; load after a median of 14.5 s, at most 40 s |
| Whole campaign | 177 s |
| Coordinator | 0.88 cores on average; about 210 MiB during the load |
| Inconclusive attempts | 30 of 300 (cause and fix) |
| Lost under safe semi-sync | 0 |
| Calibration | 1,438 planted: 1,404 lost, 34 indeterminate, none misclassified, nothing else lost |

A trial's rate is the median over intervals of about 2 s. The class data archive was created on each
machine beforehand.

### Conclusive attempts on one-core machines

Seven campaigns of 45 simultaneous trials ran on 149 one-core machines, 3.3 per trial, with the same
load and no reruns: 252 trials under safe semi-sync and 63 calibration trials. The agents were
restarted before each campaign, and placement used every machine.

| Figure | Result |
|---|---|
| Invalid attempts | 0 |
| Inconclusive attempts | 2 of 315 (0.63%, 95% upper bound 2.0%), both `under_load` |
| Unplanned failovers | 0 |
| Rate per trial | Median 9,960 writes/s acknowledged, lowest 7,409 |
| Writes issued | 365,609,513 |
| Lost under safe semi-sync | 0 |
| Calibration | 7,314 planted: 7,154 lost, 160 indeterminate, none misclassified, nothing else lost |

This load is near the limit of such machines: with its network traffic, a primary takes about 0.7 of
a core and a worker 0.4. Use machines with four or more cores for higher rates.

### One trial on 408 machines

Each of 400 clients had its own worker and machine, at 20,000 writes/s in total for 30 s. Set-up
took 12.5 s. The database planted 62 losses, and the trial reported 62 with equal bounds. All 400
clients recorded their markers.

### Losing machines

A campaign of 48 trials ran on 28 agents. One agent's machine was destroyed, one paused for 8 s and
one cut off for 25 s. The coordinator's machine was cut off for 20 s, paused for 10 s and then
destroyed. `--resume` on another machine started from an empty directory.

All 48 trials ended with one conclusive attempt each. The 36 recordings that the first coordinator
had collected came back with the same checksums. The 24 safe trials lost nothing, and the 24
calibration trials misclassified nothing.

### Power loss on the ledger

Three ledger machines lost power, and with it their unsynced data, one after another under a writer. The writer had seen
43,400 commits. `ledger dump` then showed 40,960, 43,400 and 43,420 entries, in the order of the
cuts, so every committed entry was on a majority. Faults compares real and
emulated database faults.
