# Abandoned commits left no connection for the read

Found by an independent tester (a model) of the connectors.

**Symptom.** Under strict Patroni with 8 clients, the read failed with "too many clients".

**Cause.** A commit that waits for a standby keeps its backend after the client has closed. Each timeout adds one, so no
`max_connections` suffices for a long outage.

**Fix.** A load connection closes itself if more of the load's commits wait than it has connections, and the server has fewer
free than those plus 20. The load then fails to connect, as it would at the server's own limit. That also keeps connections free
for an existing cluster's applications. Terminating the backends was rejected, because it makes their commits visible.

**Cost.** One more round trip per connection.

**Test.** `PostgresqlDialectTest.abandonedCommitsLeaveConnectionsForTheRead`.

## That reserve hid a demotion's acks

Found by an independent tester (a model).

**Symptom.** With 40 clients and `max_connections=100`, a hook that cancelled the waiting commits 12.5 s after a partition gave a false `zero_loss`.

**Cause.** The reserve refused every reconnect, and nothing recorded that.

**Fix.** As [on MySQL](abandoned-commits-exhaust-mysql-connections.md), an advisory lock admits one session per `load.timeout`, until 10
connections are free. A refusal after that rules out `zero_loss`.

**Cost.** The reserve can shrink from 20 to 10, and a fault that outlasts it is inconclusive even if it is safe.

**Test.** `PostgresqlDialectTest.reserveAdmitsAClientPerTimeoutUntilItRulesOutZeroLoss` failed without the fix. The trial, rerun on
PostgreSQL 18, was `zero_loss` before the fix and `loss` (3 writes) after it. Without the cancels, it stayed `zero_loss`.
