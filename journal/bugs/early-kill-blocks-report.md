# A night that was killed at its start blocked the report of all nights

**Found by** an independent tester (a model), as a lead. Reproduced with the real commands, on each set of files that a start leaves.

**Symptom.** `report nights/*` exited with 2, and so did not show the other nights' losses.

**Cause.** A coordinator writes `campaign.json` only after it has contacted the agents and restored their attempts.

**Fix.** `report` names such a directory and pools the others, with every trial pending. As with any killed night, there is no "yes"
until `--resume`. It still refuses a directory with other files, an attempt's results or a finding in the state directory, and
arguments of which none has a result.

**Rejected.** Skipping the directory: it may be the interrupted rebuild of a night that lost writes, under unknown profiles.

**Cost.** An empty directory among the nights now gives exit code 5 or 3 instead of 2.

**Tests.** `NightlyCampaignTest.nightKilledBeforeItsFirstResultIsPooledAsPending`, which failed without the fix, and
`nightThatLostItsResultFilesIsNotPooled`.
