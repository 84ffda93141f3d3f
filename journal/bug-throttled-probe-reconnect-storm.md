# The throttle's probe made every client reconnect

**Found by** an independent tester (a model) of the connectors. It is a regression of [the throttle](bug-abandoned-commits-exhaust-connections.md).

**Symptom.** An existing PostgreSQL with `max_connections=100` and 60 clients stopped replicating for 20 s. Every `load.timeout`, it
refused a burst of logins, also those of another application. 3 of 4 safe trials were `under_load`.

**Cause.** The one admitted session was the worker's probe. The worker closed it and opened all missing connections at once, through the reserve.

**Fix.** On PostgreSQL, MySQL and MariaDB, a connection reports that it holds the interval's only admission. Such a probe becomes one client's
connection, and no other opens. Inferring this from earlier refusals was rejected, because a worker's first probe can be the admitted one.

**Cost.** None was measured. A probe of an unthrottled node still reconnects every client.

**Tests.** `ThrottledReconnectTest.admittedProbeCarriesTheLoadAndOpensNoFurtherConnection` failed without the fix. `PostgresqlDialectTest`
and `ConnectionReserveTest` check the report.
