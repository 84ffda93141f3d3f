# An attempt directory from an earlier backup hid a loss that `status` showed

**Found by:** an independent tester (a model) of the campaign fixes.

**Symptom.** `progress.json` showed 513 lost writes, the restored directory held only a clean round, and `report` and `--resume`
accepted it.

**Cause.** The check asked only whether the directory had any round's file.

**Fix.** `progress.json` states how many files are behind each finding, and every command refuses fewer.

**Test.** `UnfinishedCampaignTest.attemptDirectoryFromBeforeAShownLossIsRefused`.
