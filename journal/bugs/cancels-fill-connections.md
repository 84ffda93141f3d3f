# Simultaneous cancels filled an existing MySQL's connections

**Found by** an independent tester (a model) of the fixes to the connection limits.

**Symptom.** With `max_connections=151`, 125 clients and the default `load.on_timeout: both`, the primary refused 21 and 22 logins when its replicas
stopped confirming. With `close` it refused none. One of these runs was `under_load`; no count was wrong.

**Cause.** Each cancel opened its own connection, which neither the reserve nor the set-up check counts. A refused cancel was dropped.

**Fix.** A worker's cancel that connects also sends those that were queued meanwhile, in one pipelined batch (`CancelQueue`). If it fails, their clients send
them. After 250 ms, a silent handshake no longer delays the others. A worker has at most 4 such connections to a server.

**Second cause.** MariaDB still refused logins in 2 of 6 reruns. Its cancels end some commits, so fewer sessions remain than the throttle needs, and all clients
reconnected at once. With a stalled commit and no room for all clients, they now reconnect one at a time, as on PostgreSQL.

**Reruns.** MariaDB 10.11 refused 3 to 61 logins in 9 of 13 trials before the fix. After it, 1 of 12 trials had 2 refusals, whose cause was not traced.
The most connections on MySQL fell from 144 to 135.
MariaDB lost nothing in some trials, both before and after the fix, although every cancel arrived.

**Cost.** A cancel can wait 250 ms for another one's handshake.

**Tests.** `simultaneousCancelsStayWithinTheReserve` and `reconnectIsSequentialWithoutRoomForAllClients` in `ConnectionReserveTest` failed without the fix.
`failedConnectionDropsNoOtherCancel` covers the shared connection's failures.
