# Load connections did not check synchronous_commit

Found by an independent tester (a model) of the connectors.

**Symptom.** The manual promises the check on every PostgreSQL load connection, but it ran only behind `database.endpoint`,
and accepted `remote_write` for `ack_point: fsync`.

**Cause.** The check assumed that the load's sessions have the value of the set-up's session.

**Fix.** Each load connection refuses a level that is weaker than the trial's mode and ack point, unless a `change-setting` step
changes it. That costs one round trip per connection.

**Test.** `PostgresqlDialectTest.loadConnectionRefusesAWeakerCommitLevel`.
