# A first fix made every night continue one that had reached its deadline

**Found by:** an independent tester (a model) of the campaign fixes.

**Symptom.** A job used one `--output` path and archived it each morning. After a night that reached its deadline with a loss, later
nights resumed that campaign, with its ID and seed.

**Cause.** The fix for interrupted campaigns also kept such a night on the agents, so that it could be rebuilt. An archived directory
cannot be told from a lost one.

**Fix.** That part was undone. A deadline is a night's planned end, at which its reports and exit code are delivered, so it ends the
campaign on the agents as it did before. Its own directory can still be resumed.

**Test.** `NightlyCampaignTest.nightThatReachedItsDeadlineAfterALossIsNotContinuedAtItsPath`, which replaces the test of the rebuild.
