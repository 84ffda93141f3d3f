# `--resume --deadline 1s` aborted running attempts in mid-round

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** The command that the manual advises for a killed campaign ended an adopted attempt whose primary was dead with
unreplicated acks. Nobody read that round, and `report` said "yes".

**Cause.** The grace period was at most a quarter of the deadline, although the manual promises 2 minutes.

**Fix.** It is at least 2 minutes. A deadline under 8 minutes can therefore be exceeded by a round that is running.

**Test.** `UnfinishedCampaignTest.shortDeadlineLetsAnAdoptedAttemptFinishItsRound`.
