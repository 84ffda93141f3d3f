# A rerun replaced an attempt whose agents were never asked

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** The coordinator was killed, and a remote attempt then committed a loss. Its agents were unreachable during `--resume`,
which reran the trial and exited with 0.

**Cause.** An attempt that no reachable agent listed counted as interrupted, although remote attempts continue.

**Fix.** Such an attempt keeps its trial `pending` until a majority of its ledger's machines have replied, even with empty disks. The
trial is still rerun. The campaign exits with 5
and names the agents. If those machines never return,
the operator deletes the attempt's directory. For a rebuild, see [the marker's open attempts](rebuild-misses-unreachable-attempt.md).

**Test.** `UnfinishedCampaignTest.attemptThatRanWithoutACoordinatorIsPendingUntilItsAgentsReply`.
