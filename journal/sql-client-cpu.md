# The SQL workers' CPU time per commit

## Problem

The workers used 1.9 times the CPU time of pgbench per commit, and 2.4 times that of sysbench. A commit woke four threads in turn:
the driver's, the socket loop, the driver's again, and the worker's loop.

## Options

| Option | Why not, or why |
|---|---|
| An own client for each protocol | Authentication, TLS and error handling would exist twice |
| The driver on a plain socket | It loses the link emulation, the tap and the drain that makes a received reply an outcome |
| The sockets on the worker's loop | That loop reads only at its ticks, so a connection would commit once per tick |
| **The socket loop sends the INSERT, and recognizes only a plain ack** | Chosen |

Any other input, a cancel or a close ends `DirectCommits`. The driver then executes the same statement while the socket discards the request,
which it compares with the one that was sent. So the driver still classifies every error and warning, and no statement is sent twice.

A connection qualifies only after the driver's own request for a commit has equalled the encoded one. That excludes TLS without asking
for it. Transactions and connections behind `database.endpoint` also stay with the driver, at the former cost.

## Results

`benchmarks/commit_cpu.py`, with three servers and the client on 4 cores of a busy machine. The paced rate is 70% of the reference's highest. Times are µs per commit.

| Client | PostgreSQL: client; servers | MySQL: client; servers |
|---|---|---|
| Reference, unpaced | 34, 35; 219, 231 | 64, 62, 58; 1,109, 820, 644 |
| Reference, paced | 52, 60; 282, 299 | 129, 122, 102; 1,552, 1,157, 905 |
| Workers before | 101, 117, 111; 233, 260, 256 | 130; 841 (third cluster) |
| Workers after | 73, 76, 76; 265, 277, 275 | 112, 119; 1,095, 915 (second and third) |

On PostgreSQL the workers need a third less, and the servers 7 to 14% more, for a reason that was not examined. The single MySQL pair shows no clear gain.
The target of 1.3 times the reference is missed against the unpaced tools, with 2.2 and 1.8 to 2.1. Against the paced ones it is 1.3 to 1.4, and 0.9 to 1.2.

Pacing alone raises the reference's own cost by 56 to 102%, so most of the remaining gap is probably wake-ups: one per reply in the socket loop, and one per ack
in the worker's loop. Reporting acks at the next tick would save the second, but add up to 5 ms to the measured latency. It was not built.

## Why MySQL spent a third more under lossmeter

It was the pacing, not lossmeter's statements or polls. The earlier comparison ran sysbench in a closed loop, in which all 400 clients always wait, and lossmeter at a
fixed rate. Pacing sysbench raised the servers' cost by 40, 41 and 41%, and lossmeter at the same rate cost 0.93 to 1.01 times as much as that. Smaller commit groups are the probable mechanism; their size was not measured.
