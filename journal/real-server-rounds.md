# The cost of a round on real servers

## Problem

A MySQL semi-sync campaign gave 72 conclusive rounds per allotted core-hour, against a target of 140. On Valkey at 60,000 writes/s, round 30 took 2.1 times as long as round 5, against a limit of 2.

## MySQL: where the time goes

One trial of `benchmarks/mysql-density.yaml` (six rounds of `kill-9`, 100 writes/s, two workers) ran under `perf record` on 2 cores of an otherwise light machine, on `7df02d76` and after the changes, side by side.
The cells are core-seconds, from one run each.

| Part | Before | After | What changed it |
|---|--:|--:|---|
| Servers: replication threads | 19.6 | 18.7 | |
| Servers: connections, for the load, polls and reads | 20.0 | 16.7 | 1 to 4 |
| Servers: installation, starts and the rest | 23.1 | 18.7 | Nothing; this shows the noise |
| Workers | 27.5 | 19.1 | 1 and 3 |
| Agent: compilers | 17.1 | 13.2 | 2 and 3 |
| Agent: reads, restores, link proxies and garbage collection | 15.8 | 11.6 | 2 and 3 |
| Controller | 16.7 | 16.7 | 4 halved its fallback monitor, from 0.8 |
| Ledger | 14 | 13.4 | |
| Command | 8.5 | 9.1 | |

A round is 5.2 s of load, 3 to 12 s from the first step to the promotion, 4.6 s of settling, a read of 0.2 s and a restore of 4 s, of which the server's start takes 1.7 s. So the waits that are evidence
leave about 4 s of 22 to gain, and the rest must come from running more trials at once.

## Changes

The changes were measured together, and the table attributes them by thread.

1. **A worker polls a replica's role on one connection** (`PromotionWait`). Without a primary, it logged in to every node 20 times per second. A connection now serves ten polls. The workers'
   connection threads fell from 8.9 to 3.1 core-seconds. A router or an existing cluster still gets a new connection each time.
2. **A read starts with one connection**, and opens up to seven more after 100 ms. A restore makes about a dozen small reads, and each opened eight.
3. **The driver's configuration is parsed once** per connector and address. Parsing uses reflection, and loaded every codec again.
4. **Fewer polls run `SHOW GLOBAL STATUS`.** The process list also shows a wait for a replica, and the fallback monitor skips the nodes that are read-only.
5. **A server under the built-in manager reserves 0.14 cores instead of 0.2**, up to 100 writes/s. Two trials then fit on 2 cores.

| Campaign on 2 cores, two runs each | Trials; at once | Core-seconds per round | Conclusive rounds | Per allotted core-hour |
|---|---|---|---|---|
| `7df02d76` | 2; 1 | 26.4, 27.4 | 24 of 24 | 73, 71 |
| After | 4; 2 | 21.9, 20.9 | 48 of 48 | 111, 113 |

Part of the lower cost per round comes from the longer campaign, which shares the agent's compilation among more trials. Single trials took 32.1 and 25.4 core-seconds per round. The campaigns of four took 1.2 times their estimate.

### What stands in the way of 140

- Two trials at once, of 150 to 165 s each, give at most 131 to 144. The measured campaigns also spend about 60 s with one trial, at their start and end. Trials of ten rounds would spread the set-up further, which was not measured.
- A third trial needs each to use 0.57 cores, and they use 0.8. With a third admitted, six trials had not ended after 400 s, where the estimate was 334 s.
- The servers alone take 9 core-seconds per round, and 240 allows 12.7 for everything.
- With `sync_relay_log=1`, a replica syncs five events per transaction. On a busy shared disk it applied little more than the load's 100 per second, so restores took 7 to 23 s, and both versions gave 47 to 48.

| Not built | Why |
|---|---|
| Restart a restored replica's receiver directly, instead of waiting for the manager's repoint | It saves under a second. A start that follows a concurrent fence would confirm writes beyond the reported position, and so cause a loss |
| All statements of a status poll in one round trip | The server sends each result separately, so it would save an estimated 2% |
| Install one data directory, and copy it | About 5 core-seconds per trial |
| A lower rate during restores | At 50 writes/s per worker, longer gaps would count as downtime |

## Valkey: the event loop limited the read

The read took 1.2 µs per row while the agent was half idle. A server writes at most 64 KiB to a connection in each pass of its event loop, and under load a pass takes milliseconds and includes an fsync.
Four connections thus got under a million rows per second, whatever the size of their pages.

A read of started servers now has up to 32 connections ([fewer under a low `maxclients`](bugs/redis-read-exceeds-maxclients.md)) on the same four threads, with the same 8 MiB outstanding. A list's requested part doubles with each full last page, so that the connections share the hottest list,
which has 8% of the rows. Values reach the checker in batches, which halved the reading threads' CPU time.

`benchmarks/server_rounds.py valkey --writes 12000000 --rounds 5` ran once on each version, one after the other, on 4 cores of an overloaded machine with a shared disk. Both found the 20 deleted rows in their round.

| Round | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Read before (s) | 4.7 | 7.2 | 8.9 | 13.7 | 15.2 |
| Read after (s) | 3.8 | 4.6 | 5.3 | 7.2 | 8.9 |
| Restore before (s) | 15 | 21 | 16 | 11 | 9 |
| Restore after (s) | 15 | 18 | 17 | 15 | 15 |

**These rounds became no shorter.** The rate drops 15 s after a read begins, so a quicker read leaves more of the restore under the full load. The gain should show once the read alone exceeds 15 s.

**The ratio of round 30 to round 5 was not measured.** A full run on the same machine was stopped in round 15. Round 5 took 41 s and round 13 took 61 s, at 26 million rows, with a read of 15 s and a restore of 27 s. At that slope
it would miss the limit there.

### What stands in the way

- The restore is the server's own work, and linear. At 26 million rows, the node loaded its file in 8 s, received the snapshot in 15.5 s, and loaded that in 2.5 s. 200 million rows would take minutes per round.
- The snapshot passes through a pipe and the primary's event loop, so it probably has the same limit per pass: an idle server saved those rows in under 5 s.
- `rdbcompression no` halved that save (2.5 and 2.7 s against 4.4 and 5.1 s), but made the snapshot 25% larger, which would lengthen a transfer that passes limit. It was not adopted.
