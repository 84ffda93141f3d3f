# Removing a dead machine from the inventory blocked every later night

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** A machine with the coordinator and an attempt's ledger majority lost its disk, and was removed from the inventory. Each
later nightly command exited with 2: "pass the same --inventory".

**Cause.** A regression of the [rebuild's fix](rebuild-misses-unreachable-attempt.md). The attempt that the rebuild restored from the
marker failed the check for the same agents. The marker therefore stayed open, and the next night selected it again.

**Fix.** A restored attempt is marked unobserved before its `attempt.json` exists, and an unobserved attempt needs no agents in the
inventory. Its trial stays pending, which rules out "yes", and the campaign can end.

**Cost.** One night finishes the old campaign, as it does with an unreachable agent.

**Test.** `CampaignRebuildTest.attemptOnAgentsThatLeftTheInventoryIsPendingAndBlocksNoLaterNight`.
