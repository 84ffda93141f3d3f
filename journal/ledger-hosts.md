# Ledger nodes share their JVMs

## Problem

A night of 313 trials at once (`e77c9385`) put 21 ledger nodes on each two-core machine. In its first minutes, 127 attempts became invalid at their
start, with gaps of 3 to 11 s in majority contact. Those machines had no idle time for three minutes, mostly in user time. Each node was a cold JVM that
interpreted and compiled the same code, so a new node's event loop got a small share of a core while it loaded classes. Each rerun added three more starts.

[An earlier estimate](harness-overhead.md#one-ledger-service-per-machine) had rejected a shared service. It looked only at the steady state, and assumed
that a service must share its fsyncs.

## Options

| Option | Result |
|---|---|
| Count gaps only from the start of the load | Not built. It changes the protocol, and the load would begin on nodes that still stall |
| Start fewer nodes at once | `StartLimiter` already did. A node is ready long before it has compiled its code |
| The nodes inside the agent | Not built. On one machine, a pause of the agent would stop a majority, and a ledger bug would kill the databases |
| One JVM with one event loop, file and fsync | Not built. Trials' batches are not in phase, so sharing an fsync delays them, and the file's format would change |
| One JVM per agent and node number, with each node's own threads and file | Chosen. `LedgerNode` and its simulation are unchanged |

## Design

The agent talks to each node over a channel of the host's standard input and output, with the control lines of any role process. An incarnation has exited
only when the host has confirmed that its threads have ended, or when the host has died, so two incarnations never share a file. A host that does not
confirm within 20 s was killed, until [a stalled disk](bugs/closing-ledger-node-halts-shared-jvm.md) showed the cost. It now must only answer pings. The last node ends with its host, which makes a single trial behave as before.

At first, an uncaught exception halted the whole host, because a node with inconsistent state must not vote while it closes. A bug that one attempt
triggered on a majority of its nodes could then make up to 31 neighbours invalid. Every call into a node passes `FailFast` on the node's one event loop, so that class
now drops all calls after the first exception, and the host closes only that node, which the agent restarts. An `Error` still halts the host, because the nodes share one heap.

## Result

Three agents shared **one** core and held the 21 ledger nodes of seven concurrent trials at 200 writes/s, whose other processes had five more cores. Each campaign
was cut off after 185 s. The first two rows ran at once, while the machine waited heavily for its host's CPUs, and the last two afterwards.

| Ledger nodes | JVMs | Their PSS (MB) | Invalid attempts | Conclusive rounds | Worst ack-to-commit p99 (ms) |
|---|--:|--:|--:|--:|--:|
| One JVM each | 21 | 879 | 2 of 6 | 10 of 14 | 815 |
| Shared | 3 | 173 | 0 of 7 | 20 of 21 | 342 |
| Shared; every 35 s one JVM is killed, or paused for 6 s | 3 | 178 | 0 of 14 | 40 of 42 | 77 |
| The same again | 3 | 177 | 0 of 13 | 36 of 39 | 75 |

The kills restarted 67 nodes. The reasons of the inconclusive rounds were not kept. Nodes with their own processes remain for trials with `harness_faults`.
