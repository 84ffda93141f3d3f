# A report behind a symbolic link failed `verify`

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** After `report --output LINK/summary`, `verify` called the recordings damaged.

**Cause.** The relative paths were computed from the link's name, and the kernel resolves `..` from its target.

**Fix.** `report` and `verify` use the real paths.

**Test.** `EarlierFindingsTest.pooledReportBehindASymbolicLinkVerifies`.
