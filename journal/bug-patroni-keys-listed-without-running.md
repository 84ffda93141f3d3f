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

**Not compared.** Patroni's tags and node-local keys, the directives of a Sentinel's own process, Redis's `maxclients`, and the
parameters that pgJDBC sets or `pg_settings` omits. They are passed on as written. A Sentinel confirms each group option by its reply
to `SENTINEL SET`.

**Tests.** `ConfigurationInspectorTest.everyNodeRunsTheDynamicSectionOfTheFirst` and `listsOnlyThePatroniKeyThatHasPrecedence`,
`ParameterCheckTest.refusesAnotherValueInPatronisDynamicConfiguration`.
