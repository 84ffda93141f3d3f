# A rebuild, a backup and `report` used another bound than the campaign

**Found by:** an independent tester (a model) of the operator's commands. A reading of the manual (by a model) found the case of `report`.

**Symptom.** A campaign started with `--bound 97%` and was continued with 1%. Rebuilt with `--id`, it answered `yes` at 97%. `report` always used 1%,
so it could answer `yes` for a campaign that was `not_yet` at 0.1%.

**Cause.** The manifest kept its first labels for good, a continued backup trusted its own `identity.json`, and `report` read neither.

**Fix.** Each run writes its bound into the manifest. `campaign` and `report` take the bound of the newest copy, and a pool takes the strictest of its
campaigns.

**Cost.** `report` without `--bound` is now also looser than 1% if all its campaigns were.

**Test.** `EarlierFindingsTest.everyCommandUsesTheLatestBoundAlsoForABackupOrARebuild`.
