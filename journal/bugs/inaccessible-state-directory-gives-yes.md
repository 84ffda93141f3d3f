# A state directory that could not be searched counted as empty

**Found by** an independent tester (a model) of the findings.

**Symptom.** After a run under another account, `report --require yes` could not enter the state directory, and gave `yes` in spite of a loss there.

**Cause.** `Files.isDirectory` returns false for any error.

**Fix.** Inside an existing state directory, only a missing `campaigns` is empty. Any other error fails the command.

**Test.** `CampaignManifestStoreTest`.
