# A rebuild deleted a loss's kept data after the agent's restart

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** The loss was counted, but its database and ledger files were deleted without a message.

**Cause.** A restarted agent has no deployment for a stopped attempt, so it failed to report that attempt's disk use. The coordinator
saw no data to keep.

**Fix.** The agent measures the directories instead.

**Test.** `DataLimitTest.reportsKeptDataOfEachProcessAfterRestart`.
