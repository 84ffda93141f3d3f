# `report --exclude` ignored a loss in the excluded directory's manifest

**Found by:** an independent tester (a model) of the operator's commands, by reading the code.

**Symptom.** A partial copy of a campaign listed a loss in `manifest.json` but lacked its recording. With `--exclude`, the pool answered `yes`.

**Cause.** `report` never read a directory's manifest.

**Fix.** It merges the manifest of each directory with those of the state directory.

**Test.** `EarlierFindingsTest.exclusionKeepsALossThatOnlyTheDirectorysManifestLists`.
