# Quorum mode on Patroni 3 failed set-up

Found by an independent tester (a model) of the connectors.

**Symptom.** `synchronous_mode: quorum` ended `invalid` after three minutes, labelled semi-sync, on servers that ran async.

**Cause.** The inspection took `quorum` for synchronous on every version. Patroni 3 reads it as false.

**Fix.** The inspection refuses it and names Patroni 4, also for `database.settings`.

**Test.** `ConfigurationInspectorTest.quorumModeDependsOnThePatroniVersion`.
