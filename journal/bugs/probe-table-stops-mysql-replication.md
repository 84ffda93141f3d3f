# Set-up stopped the replication of an existing MySQL cluster

**Found by** an independent tester (a model) of the MySQL adapter.

**Symptom.** With `REQUIRE_TABLE_PRIMARY_KEY_CHECK = ON` or `GENERATE` on a replica's channel, the probe table's `CREATE TABLE`
stopped the applier. The trial failed after three minutes, and the cluster's other data no longer replicated.

**Cause.** Set-up took the need for a key from the primary's variables, and wrote before it had looked at any replica.

**Fix.** The documented privileges do not show that channel option, so an attached table always has a primary key. It includes
the statement's time, so a write that is stored twice is still read twice. Before its first write, set-up now confirms every
replica's channel, and checks on every node the `SELECT` privilege, the filters, the packet, cache and connection limits, and the
applier's `PRIVILEGE_CHECKS_USER`. A dry run makes the same checks of settings. No hook runs until the table has reached every
replica without a delay. A promoted node that lacks the table now reads as empty, where its read used to fail. The report names any
filter that lets the probe data pass, because the result does not cover the writes that it excludes.

The first check of the applier's account accepted grants on the schema alone. A second tester (a model) showed that a replicated
`CREATE TABLE` then still stops MySQL 9.6: it needs `CREATE` on all schemas and `SESSION_VARIABLES_ADMIN`.

**Cost.** Eight bytes per row, and an index on the identity.

## An applier that the account cannot see

The grants of 0.2.0 do not show `PRIVILEGE_CHECKS_USER`, so a restricted applier still stopped. On MySQL 9.6, such an account tried
all 340 tables and 12 `SHOW` statements of a restricted replica, and no result named the applier's account. An earlier comparison with an
unrestricted replica found no other difference. No trial statement is safe either, because its failure is the damage. An older probe
table proves nothing, because the restriction may be newer.

**Failed attempt.** 0d5c6401 refused a MySQL replica whose `replication_applier_configuration` is unreadable. That ended the damage, but refused
every account made for 0.2.0, including the ordinary clusters on which other bugs were found, so it was undone. The manual now lists that grant, with
which set-up refuses a restricted applier before any write. Without that grant, set-up refuses the cluster.

**Tests.** `AttachedSetupTest`. `AttachedMysqlTest` now repeats its duplicate row in a second statement, as a client would.
