# A partitioned coordinator took a losing attempt for an interrupted one

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** The coordinator was cut off from its agents until the deadline. The attempt committed a loss of 1,274 writes. Pooled with
a clean night, `report` said "yes" and `verify` passed.

**Cause.** Only a killed coordinator's attempts counted as [unobserved](unobserved-attempt-replaced.md). A live one assumed that
its request to stop had arrived.

**Fix.** An attempt without a recording keeps its trial `pending`, and its files on the agents, unless its controller's agent or a
majority of its ledger's machines confirms the stop. After a move or an adoption, only that majority does.

**Cost.** If all those machines are lost for good, the operator must delete the attempt's directory.

**Test.** `UnfinishedCampaignTest.attemptThatAPartitionedCoordinatorCouldNotStopIsPending`.
