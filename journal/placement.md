# Placement and overload

On sixteen 8-core machines behind a software tunnel, only 12 of 38 full-rate trials were conclusive. The cores were at
most 60% busy. Placement kept each trial's processes apart and counted no network traffic.

Cluster figures are single runs with 409 clients at 59,900 writes/s, summarized by
`benchmarks/summarize_campaign.py` and `benchmarks/machine-load`. Processor speeds differed by up to a factor of 2.

## What a trial sends

`benchmarks/traffic`, over 5 s on loopback, with 400 clients and 8-byte payloads. Cells are TCP segments/s and Mbit/s
of payload, sent plus received.

| Load | Workers and primary | Primary and one replica | One worker and one ledger node |
|---|---|---|---|
| 60,000/s | 73,600; 31 | 123; 10 | 136; 0.21 |
| 10,000/s | 19,400; 5.1 | 130; 1.7 | 136; 0.11 |
| 60,000/s on 8 connections | 2,700; 31 | 135; 10 | 136; 0.23 |

`TrafficModel` takes 0.9 packets per request and one reply per connection and group commit: 74,000 and 19,000. Its
bytes are rounded up. It was fitted to the built-in database only.

A compact trial used 32 µs of CPU per write (1.9 cores, against about 2.5 reserved) and 37 bytes per write and database
node. A ledger node wrote 0.7 bytes per write. Its reservation stays at 8, because timeouts and many clients split its ranges.

## Options

| Placement | At once | Load | Result |
|---|--:|--:|---|
| Compact | 38 | 90 s | 38 of 38 first attempts, in two runs. At most 7,000 packets/s per machine; cores 32 to 76% busy |
| Spread, 250,000 packets/s per machine | 9 | 45 s | 26 of 26; at most 176,000 packets/s |
| Spread, 400,000 | 14 | 60 s | None of 14 degraded (two hit a recovery rule that was since fixed); one machine 86% busy |
| Spread, no network limit | 31 | 60 s | 9 of 38 first attempts, and one agent lost. Only 8 attempts ended early; 24 got their fault although degraded |
| The same, after the controller also checked acks and the window's marker | 31, then 10 or 11 | 60 s | 22 attempts ended early and queued again; 37 of 38 trials conclusive; no agent lost |

scale.md has the full-length runs, of commit 1653137. Even at nine spread trials, two of them degraded before their
fault. The cause was not examined. They queued again, and the limit fell to seven.

The default of 250,000 is cautious. Feedback alone settled at 10 or 11 trials, and 14 worked, but overloaded machines
carried only 100,000 to 200,000 packets/s, and an attempt that degrades after its fault cannot be replaced. For the
same reason every database node reserves a primary's traffic.

## Heartbeats and the ledger on a saturated network

Ten spread trials on six machines, with no limit, showed the mechanism. The guess was a long queue, and it was wrong: the
coordinator's round trips stayed under 84 ms. The tunnel device dropped 0.5 to 2.2% of the run's packets, below the
queueing discipline, so socket priorities cannot help. One ledger lost its majority, presumably to TCP's backoff.

`TCP_THIN_LINEAR_TIMEOUTS` on ledger and RPC connections (37b9d72, removed in 0d617e2) was expected to fix that. Six light
trials per build ran side by side under random packet loss for 30 s. Cells give the median and the maximum of each
ledger node's longest gap in majority contact; the limit is 2 s.

| Loss | Without | With |
|---|---|---|
| 20% | 0.40 s, 0.59 s | 0.39 s, 0.86 s |
| 33% | 1.4 s, 1.9 s | 1.8 s, 3.1 s |

It gained nothing. No agent and no ledger was lost in either build. What protects them is that admission avoids
saturation, and that degraded attempts end within seconds. Heartbeats also left the connection of file transfers and
the event loops of the link proxies, and late replies now count; those three changes were not measured by themselves.

That experiment also moved the controller. It first joined a ledger node, to outlive the database's machine. Under 20%
loss its probes timed out, and it ended 4 of 12 healthy trials as degraded. It now runs beside the database.

## Crash loops

Three crashes end an attempt, but a kill from outside takes twenty, because operators kill processes on purpose. After
set-up, a ledger node's loop only warns: ending the attempt would discard counts that the other nodes still hold.

## A full trial on two cores

On 14 two-core machines, `auto` chose `spread` and ran 5 full trials, where `compact` ran 11 at the full rate. The estimate
added each process's cost for timers and fsyncs to a cost per write that was measured at 60,000/s and already included it.
It now takes the larger of the two. The measured column is the median of those 11 trials.

| Cores | Before | Now | Measured |
|---|--:|--:|--:|
| Two workers | 0.84 | 0.54 | 0.55 |
| Three database nodes, with the agent's proxies | 1.26 | 0.87 | 0.78 |
| Controller and failover manager | 0.05 | 0.05 | 0.05 |
| One ledger node | 0.12 | 0.08 | 0.04 |

Lowering the costs per write instead would have fitted as well at 60,000/s, and underestimated every higher rate.

Ledger nodes used to take the emptiest machines, so most machines held a trial and ledger nodes of others. They now fill machines
without workers and database nodes first. With 18 machines, 15 trials run and their ledger nodes share the other three. Losing one of those
costs no round, but a second loss among them ends every running attempt.

`BalancedPlacer` no longer places compact trials. It stays for spread ones: journal/scale.md shows that neither order of
placement alone both fits 300 trials on 1,000 small machines and loads them evenly.

## Starting many ledger nodes

With eleven ledger nodes starting on each 2-core machine, one attempt ended at once as `ledger_majority_lost`. To reproduce it, eleven
light trials ran on four local agents, and the three agents with the ledger nodes were pinned together to the same cores. That
is three or six times the density of the real case. Other work also ran on the machine. These are single runs.

| Cores for 33 nodes | Starts at once, per agent | Longest gap in majority contact | Invalid attempts |
|--:|---|---|--:|
| 2 | All | 0.47 to 0.92 s | 0 |
| 1, without a class data archive | All | Over 2 s | 1 |
| 1, without a class data archive | 3 | 0.34 to 1.99 s | 0 |

The first idea was to ignore gaps before the first entry. The nodes' notes refuted it: the longest gaps came after 90 and more entries,
when a trial that had started early was under load and the other JVMs were still loading classes. So the agent limits its concurrent starts of
ledger nodes to its core count, or three.
