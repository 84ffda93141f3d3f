# A pooler's held commit was credited to the stopped node

Found by an independent tester (a model) of the connectors.

**Symptom.** In a switchover behind PgBouncer (`PAUSE`, promote, `RESUME`), one ack per connection was credited to the old
primary, 3 s after its exit. With retries, the clean round was unresolved.

**Cause.** A connection asked for its node before a commit, and the commit then waited in the pooler.

**Fix.** Behind an endpoint, PostgreSQL's INSERT returns the server's identity, so the credit needs no further round trip.
MySQL has no such clause, and asks after a reply that took over 250 ms. The connection ends after an ack from another node.

**Limit.** A duplicate-key error returns no identity on PostgreSQL, and keeps the node of the last check.

**Tests.** `PostgresqlDialectTest.ackBehindAnEndpointIsCreditedToTheServerOfItsInsert`,
`SqlWriteConnectionTest.creditsAHeldCommitToTheNodeThatThePoolerSentItTo`.
