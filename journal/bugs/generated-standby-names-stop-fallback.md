# A postgresql.conf that Patroni wrote suppressed its fallback

Suspected by an independent tester (a model) of the connectors, and then reproduced.

**Symptom.** With `synchronous_mode` but not strict mode, and the leader's generated `postgresql.conf` as a server file, a primary
without standbys acknowledged nothing. Without that file it fell back to async within 7 s, so the trial was safer than the cluster.

**Cause.** The file became Patroni's base file. Its `synchronous_standby_names` took effect when Patroni removed its own value.

**Fix.** With a `patroni.yml`, that line is dropped from a file with Patroni's header. One in the included base file still runs,
as it does in the user's cluster.

**Test.** `ConfigurationInspectorTest.keepsTheStandbyNamesOfABaseFileButNotThoseThatPatroniWrote`.
