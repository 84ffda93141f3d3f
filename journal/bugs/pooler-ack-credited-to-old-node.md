# A pooler's held commit was credited to the stopped node

Found by an independent tester (a model) of the connectors.

**Symptom.** In a switchover behind PgBouncer (`PAUSE`, promote, `RESUME`), one ack per connection was credited to the old
primary, 3 s after its exit. With retries, the clean round was unresolved.

**Cause.** A connection asked for its node before a commit, and the commit then waited in the pooler.

**Fix.** Behind an endpoint, PostgreSQL's INSERT returns the server's identity, so the credit needs no further round trip.
MySQL has no such clause, and asks after a reply that took over 250 ms. The connection ends after an ack from another node.

**Two remainders,** found by a reading of the code (by a model). A duplicate-key error returns no identity, and kept the node of the
last check. A server that restarted behind a pooler kept its earlier process identity, so its acks looked verified. A connection now
compares the process too. It asks after a duplicate key and, without an identity clause, once after each gap of 250 ms in its
worker's acks. **Cost:** two queries in those cases. `duplicateKeyBehindAnEndpointIsCreditedToTheServerThatReportedIt` and the
second test's case for the same node failed without that. Neither remainder was run with a real pooler.

**Tests.** `PostgresqlDialectTest.ackBehindAnEndpointIsCreditedToTheServerOfItsInsert`,
`SqlWriteConnectionTest.creditsAHeldCommitToTheNodeThatThePoolerSentItTo`.

## A failed lookup credited the connection's first node

Found by a developer (a model), who investigated one failure of `duplicateKeyBehindAnEndpointIsCreditedToTheServerThatReportedIt`.

**That failure** was the test's own race. After the INSERT, every session of the primary imitated the standby, also that of a lookup which
ran again because the standby had not answered yet. A delay of 2 s on the standbys reproduced it. The test keeps that delay, and only the
load's session imitates.

**The bug** is real too: if the query after an ack failed, or no reachable node had the identity, the ack went to the first node.

**Fix.** Such an ack stays an ack, so its loss counts, but its node is `unknown-node` and the connection ends. The rules for unread primaries
treat it as a possible ack of every node, like an uncovered write. It gives `unread_primary` if no primary was observed at its time. The lookups
of a new connection, including Redis's and those behind Patroni's router, already failed that connection.

**Rejected.** Recording the write as uncovered would turn a loss into an indeterminate write.

**Cost.** A server that fails between a slow ack and the lookup can make a round inconclusive. No real pooler was run.

**Tests.** `SqlWriteConnectionTest.failedLookupCreditsOnlyAnIdentifiedNode` and `UnknownNodeTest` failed without the fix.
