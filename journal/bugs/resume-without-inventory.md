# `--resume` without the inventory reran a remote attempt that had lost writes

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** After the coordinator was killed, an attempt committed a loss on its agent. `--resume` without `--inventory` recorded it
as interrupted, reran it locally and exited with 0.

**Cause.** Nothing checked that the agents of an unfinished attempt were among those that the run asks.

**Fix.** `--resume` refuses unless the inventory names a majority of that attempt's ledger machines, which is where its recording would
be. An attempt of a local run needs a local run. A dead machine may stay in the inventory.

**Test.** `UnfinishedCampaignTest.resumeNeedsTheAgentsOfAnUnfinishedAttempt`.
