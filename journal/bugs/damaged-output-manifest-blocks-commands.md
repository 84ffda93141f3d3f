# A damaged manifest in an earlier output directory stopped every command

**Finder.** An independent tester (a model) of the fixes to earlier findings.

**Symptom.** `campaign`, `report` and `status` of other campaigns exited with 2, although the state directory's copy was intact.

**Cause.** A regression of `f30a06c0`, which reads those directories for findings that the state directory could not store. It did not catch the error of a malformed file.

**Fix.** Such a file is treated like a deleted directory. A finding is forgotten only if the state volume was full and that file is damaged too.

**Test.** `EarlierFindingsTest.damagedManifestOfAnotherOutputDirectoryBlocksNothing`.
