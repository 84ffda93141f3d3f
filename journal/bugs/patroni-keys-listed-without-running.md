# The report listed Patroni keys that did not run

Found by a reading of the code (by a model).

**Symptom.** With a file for each node, every node listed its own `bootstrap.dcs`, although only the first node's reaches etcd.
A node's `use_slots`, which Patroni ignores, and an overridden `use_pg_rewind` were listed too.

**Cause.** Each file was resolved alone, and set-up compared only the server's parameters.

**Fix.** Every node gets the first node's section. Another stated value of `synchronous_*` or `fsync` is refused, because the files
do not show which node started the user's cluster. Set-up compares the listed keys of the section with `patroni.dynamic.json`.

The first version also refused a stated default that the first node omits, which an independent tester (a model) found.
A key that Patroni's loader replaces is neither listed nor compared. A tester suspected that of the timeouts on newer versions,
which were not run.

**Tags.** Set-up also compares the listed tags with each node's REST API. `refusesAnotherTagOfARunningPatroni` tests the
comparison, which did not exist before. A Sentinel confirms each group option by its reply to `SENTINEL SET`.

**Open** as `unconfirmed-tool-lines`. No query returns Patroni's node-local keys or the directives of a Sentinel's own process.
Redis's `maxclients`, and the parameters that pgJDBC sets or `pg_settings` omits, are not compared either. All are passed on as
written, and only a Sentinel's `hz` was seen to run another value. `SentinelAdminTest.setupRefusesASentinelThatRunsAnotherValue` is expected to fail.

**Failed attempt.** A developer (a model) tried `SENTINEL FLUSHCONFIG` on Redis 8.8 and Valkey 9.1. It does write the running
`tcp-keepalive`, but only into a file on the Sentinel's machine, which set-up on the controller's machine does not read. That file
is no reliable evidence either. With `hz 20`, Redis wrote 20 and reported `hz:10`, and Valkey wrote 10 and reported `hz:15`. A
comparison would thus confirm a line that does not run on one, and refuse the same file on the other. It does not help with Patroni.

**Tests.** `ConfigurationInspectorTest.everyNodeRunsTheDynamicSectionOfTheFirst` and `listsOnlyThePatroniKeyThatHasPrecedence`,
`ParameterCheckTest.refusesAnotherValueInPatronisDynamicConfiguration`.
