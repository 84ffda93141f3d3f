# Trial start-up

## Problem

Confidence comes from the number of failovers, so short trials matter. A trial starts ten JVMs, and
a trial of fewer than 7,000 writes cost 41 CPU-seconds, half of it outside the load. The target for
set-up plus teardown is 8 s, and the goal is 3 s.

## Each change by itself

Trials of 40 clients at 2,000 writes/s for 6 s, Java 17; figures are from `metrics.json`. The
32-core machine had a load average of 175 to 225, so only the CPU times are comparable. Runs without
and with the archive alternated; runs with and without the optimizing compiler (C2) were concurrent.

| Variant | Runs | CPU-seconds (min, median, max) | Set-up in s (min, max) |
|---|---|---|---|
| C2 in workers and database nodes, no archive | 3 | 37.9, 38.8, 39.1 | 6.7, 8.9 |
| Quick compiler (C1) only, no archive, beside the runs above | 3 | 29.5, 29.9, 31.2 | 4.6, 7.7 |
| C1 only, no archive, between the runs below | 6 | 30.0, 30.6, 32.2 | 6.2, 8.6 |
| C1 only, class data archive | 5 | 22.8, 23.7, 24.6 | 2.9, 5.8 |

C1 saves about 9 CPU-seconds a trial, and the archive another 7. Without the archive, the overloaded
machine often missed the 8 s target.

On an idle 8-core machine, both changes together (`86f5024`) cut set-up from 2.60, 2.80 and 3.09 s
to 1.42, 1.53 and 1.56 s, and CPU from 38.7, 42.4 and 44.5 s to 25.4, 26.3 and 27.7 s.

Workers and database nodes get C2 above 2 million writes or 30,000 writes/s. Those thresholds are
estimates; the break-even point was not measured. The agent always has C2, for the final read.

## When to dump the archive

A dynamic archive is written when a JVM exits, but these processes are killed. So the first trial's
processes list the classes that they load, and one static archive of 37 MB is dumped from the merged
list. All roles map the same file.

| Option | First trial's teardown | Cost |
|---|---|---|
| Dump during teardown (`86f5024`) | 4 to 8 s | The user waits. |
| Dump in the background under `nice` (`bbd4a83`), chosen | 0.4 and 0.6 s | The archive arrives later. |

The background dump is killed with its agent, and the next agent repeats it. With one command per
trial on the overloaded machine, the archive was first used by the 4th trial in one series and the
8th in the other. An agent that serves a whole campaign does not interrupt it. A detached dump was
rejected, because no process may outlive the agent.

`86f5024` dumped only on a machine that had committed a recording. Machines without a ledger node
would have collected class lists forever.

## Not measured separately

The serial collector, two compiler threads, a 24 MiB initial heap and no performance data file were
there from the first version. The command's own JVM does not use the archive.

## Reply stalls

A full-size trial took 14.2 s to set up. The first guess was a busy disk. The cause was
`conditions.timeout_share`: a stall could begin before a connection's handshake was answered, and the
worker then waited for its 10 s connect timeout. With 400 connections and 1.5%, 24 of 140 set-ups took
over 11 s. The stall's timer now starts at the first reply, and the slowest of 80 took 4.0 s. A protocol
whose handshake has several round trips, such as MySQL's, can still meet a stall in a later one.
