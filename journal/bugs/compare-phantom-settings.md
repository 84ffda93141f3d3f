# `compare` said that semi-sync became "unset"

- **Found by** an independent tester (a model) who followed the manual as a user.
- **Symptom.** Three `replication.requested.*` settings that no file stated changed to "unset", and so did `replication.fallback_timeout`, which had
  become `never`.
- **Cause.** The requested values are recorded only if the servers differ from them, and `never` only by its absence. `compare` took the recorded form
  for settings.
- **Fix.** `RecordedSettings.flattenEffectiveSettings` gives the values in force, to `compare`, the answer card and a fix's cost.
- **Test.** `ComparisonTest.listsOnlyTheReplicationSettingsThatWereInForce`.
