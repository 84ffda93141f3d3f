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
