# The throttle's probe made every client reconnect

**Found by** an independent tester (a model) of the connectors. It is a regression of [the throttle](abandoned-commits-exhaust-connections.md).

**Symptom.** An existing PostgreSQL with `max_connections=100` and 60 clients stopped replicating for 20 s. Every `load.timeout`, it
refused a burst of logins, also those of another application. 3 of 4 safe trials were `under_load`.

**Cause.** The one admitted session was the worker's probe. The worker closed it and opened all missing connections at once, through the reserve.

**Fix.** On PostgreSQL, MySQL and MariaDB, a connection reports that the node has no room for a simultaneous reconnect. Such a probe becomes one client's
connection, and no other opens. Inferring this from earlier refusals was rejected, because a worker's first probe can be the admitted one.

That alone left 16, 0 and 2 refusals in three runs. The first timeouts precede PostgreSQL's throttle, which starts once more commits wait than
there are clients. So a node without room also asks for sequential reconnects once a commit has waited for half of `load.timeout`.

**Reruns.** Three runs were `zero_loss` with no refusal. With the waiting commits cancelled after 12.5 s, 40 and 60 clients both gave `loss` (2 writes).

**Cost.** Clients reconnect to such a node one at a time per worker. A probe of any other node still reconnects them all.

**Tests.** `ThrottledReconnectTest.admittedProbeCarriesTheLoadAndOpensNoFurtherConnection` and
`PostgresqlDialectTest.firstReconnectIsSequentialWithoutRoomForAllClients` failed without their fixes. `ConnectionReserveTest` checks MySQL's report.
