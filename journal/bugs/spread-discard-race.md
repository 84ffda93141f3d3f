# A killed node's delayed bytes were discarded at the wrong time on another machine

**Suspected in** [an earlier fix](delayed-link-drains-after-kill.md), and reproduced by a developer (a model).

**Symptom.** Three agents ran an async trial with `placement: spread`, at 1,000 writes/s. Each round delayed replication by 100 ms and killed the primary, so it should lose about 100 writes.
Requests took 0, 80 and 160 ms to reach the three agents.

| Build | Lost in each round |
|---|---|
| Before | 0, 0, 0, 250, 81, 40 |
| After | 99, 81, 104, 100, 105, 102 |

The counts were true, but the first three rounds were clean samples of a weaker fault than stated.

**Cause.** A link's proxy is on the side that dials, which is the replica's. The kill and the discard were two requests to two agents.

**Fix.** A trial that kills a process and delays, limits or drops the traffic of a link gets the [ingress proxies](delayed-bytes-outlast-remote-cut.md) that a power cut has. Every delayed byte of a node is then
held on that node's machine, whose agent discards it right after the signal.

A step that delays the replies to a remote worker still holds them in that worker. Their discard can be early or late, which decides only whether those writes count as acknowledged or unanswered.

**Test.** Two rows of `IngressProxiesTest` fail without the fix. `IngressProxyTest.onlyTheSendersMachineDelaysAByte` covers the proxies.

**Cost.** In such trials, replication between machines has one more hop and one more port per link. Trials on one machine, or with `compact` placement, are unchanged.
