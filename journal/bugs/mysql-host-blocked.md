# Reconnects to a paused MySQL server got the load's host blocked

**Found by** an independent tester (a model), as a lead.

**Symptom.** A hook paused an existing primary for 15 s under 200 clients. After it resumed, it refused their host until its host
cache was flushed, and the trial was inconclusive. This needs name resolution, which is the default, and an address other than loopback.

**Cause.** The kernel accepted every reconnect and cancel. The server counted each abandoned handshake toward `max_connect_errors`.

**Fix.** The processes share a limit of 36 unanswered handshakes per node. Each then waits for probe connections, which end as soon
as the node answers or is unreachable. The same trial left 36 errors and was `zero_loss`.

**Second fix.** Each process also starts a probe per second, because a single one [hid a second primary](handshake-probe-hides-primary.md).
Probes that timed out or outlived the trial were counted too, and each timeout reset the limit. Probes and administrative connections now
have `SO_LINGER` 0 until their handshake ends. The server cannot get the address of a reset connection, so it charges no host.

| Pause beyond the trial's end, 100 clients | Aborted connections | Of those, without an address | Host |
|---|---|---|---|
| MariaDB, 60 s of load, before | 127 | 0 | Blocked |
| MySQL, 60 s, before | 98 | 0 | 2 errors below the limit |
| MariaDB, 150 s, after | 194 | 169 | Connects |
| MySQL, 60 s, after | 99 | 75 | Connects |

**Cost.** Without link faults, administrative connections to an existing cluster bypass the relay.

**What set-up now [refuses](../probe-data-on-existing-clusters.md)**, by reading and not measured. A TCP proxy that turns a reset into an orderly close makes every
probe count again. Only a new connection distinguishes a paused server from one that has returned, so their number has no bound.

**Third fix.** With link faults, lossmeter's own relay was such a proxy, so they were refused on a server with default settings. The relay now keeps
`SO_LINGER` 0 until a connection has carried a byte. Passing on the client's reset would not have covered the exit of the process.
`DialerTest.localEndpointResetsOnlyAConnectionThatCarriedNoByte` checks it.

**Fourth fix.** On MariaDB with 400 clients, a `link-delay` of 12 s on their links left 88 and 93 consecutive errors of the 100 allowed, so slow links
were refused. The limiter counted the handshakes that had *started* since a success, but the server counts those that *fail* after one. Each probe
bypassed the link and admitted more, and all timed out together. Pending handshakes now keep their share of the limit. They lose it only if a probe
found the node silent or unreachable, so that clients return to a restarted node at once, or if the server cannot block the host.
`HandshakeLimiterTest` checks the three cases. The trial on MariaDB was not repeated.

**Tests.** `MysqlConnectorTest`. `abandonedHandshakeEndsWithAReset` failed without the second fix, as did a first version of
`probeThatTimesOutAdmitsNoFurtherHandshake` that imitated the driver.
