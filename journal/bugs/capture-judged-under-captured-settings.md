# A capture was judged under its own settings, and not the trial's

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** A profile with a suggested fix got a `yes`, and the fixed cluster lost 50 of 55 writes by hand. With `ANY 1 (*)`, a captured log receiver confirmed commits. With `synchronous_commit = on`, a role kept its `local`.

**Cause.** The capture decided once which peers confirm commits and which roles are weaker. `database.settings` can change both.

**Fix.** The capture keeps every override below `on`, and each rules out a `yes`. A first version compared it with the trial's replication, which is that of the weakest node, and so dropped an override that is weaker than the primary's level. A wildcard or a change of Patroni's synchronous mode in `database.settings` rules out a `yes` while the capture has an outside peer.

**Test.** `CapturedFactsTest.standbyNamesOfTheTrialSelectACapturedReceiver`, `strictModeOfTheTrialSelectsACapturedReceiver`, and `PostgresqlCaptureTest.weakLevelOfARoleCountsEvenIfTheServerHasIt`.

**Later.** A second tester (a model) found that the first fix missed explicit names that match a peer, as Debian's common `cluster_name` does. The capture now has each peer's name, and the trial's names are matched against it.
