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

**Limit.** `PRIVILEGE_CHECKS_USER` is visible only with `SELECT` on `performance_schema`. Without that, an applier that may not
write to `lossmeter` still stops. Set-up then ends at once with the applier's error. This is the open issue
`unchecked-applier-privileges`, which `AttachedSetupTest.restrictedApplierKeepsRunningIfTheAccountCannotSeeIt` reproduces.

We compared all that an account with the documented privileges can read on two MySQL 9.6 replicas, one of them restricted: the
replica status, the variables and every visible table. Only identities, times and activity counters differed. No trial statement is
safe either, because its failure is the damage. The one remaining fix refuses every account that cannot read
`replication_applier_configuration`. We built it, and the applier kept running. It was not adopted, because it also refuses every
unrestricted MySQL cluster whose account follows the manual.

**Tests.** `AttachedSetupTest`. `AttachedMysqlTest` now repeats its duplicate row in a second statement, as a client would.
