# A MySQL demotion was recorded as a promotion

**Found by** an independent tester (a model) of the connectors.

**Symptom.** A plain `one-way-partition` gave `unread_primary`, with bounds of 4,228 to 31,569 for a loss of 4,228.

**Cause.** During its demotion a node counted as the primary only while the load's account had a connection. Clients connect and
are turned away all the time, so the polls saw a replica and then a primary again.

**Fix.** A node is the primary exactly while `read_only` is off.

**Test.** `MysqlFenceTest.nodeStaysThePrimaryUntilItsDemotionHasSetReadOnly`.
