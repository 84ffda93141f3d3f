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
