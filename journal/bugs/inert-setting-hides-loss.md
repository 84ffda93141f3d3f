# A setting without an effect hid an earlier loss

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** MariaDB lost writes. The same servers got a `yes` once `database.group_commit_interval` or `replication.fsync_interval` was added, which only the built-in database uses.

**Cause.** Fingerprints compared those settings for every type, and the `replication` object as text.

**Fix.** `EffectivePlans` drops them where they have no effect. The same mistake was in `failover.toggle_semi_sync` on servers that report no semi-sync setting, in `fsync_interval` under `ack_point: fsync`, and in `replication.mode`,
which is now compared as the number of awaited replicas. Stored fingerprints are unchanged, because the reduction happens at each comparison.

**Cost.** None.

**Test.** `FingerprintTest.lossBlocksAnotherNameUnlessASettingOfTheSystemDiffers` has eight new rows, of which five fail without the fix. `toggleSeparatesOnlyServersThatReportSemiSync` covers the flag. The tester's script now gets `not_yet` for both settings.
