# A restored backup's marker counted as complete

**Found by** an independent tester (a model) of the campaigns.

**Symptom.** After a backup, agent A went down, and the night lost 1,120 writes on agent B. The coordinator's machine was then lost.
The backup was resumed while A was up and B was down, and answered "yes".

**Cause.** [An earlier fix](rebuild-misses-unreachable-attempt.md) accepted the output directory's `marker.json` as proof that the
marker lists every attempt. A backup's copy can be as stale as an agent's.

**Fix.** Only the state directory's copy is such proof. Without it, trials are pending until every agent of the inventory has replied.

**Cost.** `--resume` on another machine or account, or without a writable state directory, gives no "yes" until a dead agent returns or
leaves the inventory.

**Remainder.** A state directory that is restored from the same backup cannot be distinguished from a current one. That is
`backup-on-another-machine`: neither the current state directory nor an agent that knows of the loss is available.

**Test.** `CampaignRebuildTest.backupWithoutTheStateDirectoryIsPendingUntilEveryAgentHasReplied`, which failed without the fix.
