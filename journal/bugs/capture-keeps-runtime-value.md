# A value that was set only at run time survived a trial's restarts

**Found by** an independent tester (a model) of the real servers.

**Symptom.** `CONFIG SET appendonly yes` contradicted `redis.conf`. The cluster lost a confirmed write when all nodes restarted, and `cluster-power-cut` got `yes`.

**Cause.** The capture is the last server file, which every restart reads.

**Fix.** On all five databases, a replication setting that may not survive a restart rules out a `yes`, by name. See [capture facts](../capture-facts.md).

**Cost.** A Redis capture needs `redis.conf` for a `yes`. So does a MySQL capture with a run-time change.

**Test.** The Redis adapter's `CapturedFactsTest.onlyTheFilesShowThatAValueSurvivesARestart`. For the others, `valuesThatARestartChangesRuleOutAYes` and `fileThatDiffersFromTheRunningValueRulesOutAYes`.
