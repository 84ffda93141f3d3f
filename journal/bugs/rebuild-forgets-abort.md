# A rebuilt campaign forgot why an attempt had ended

**Found by:** an independent tester (a model) of campaigns.

**Symptom.** After an agent's restart, `--resume` into an empty directory recorded an unresolved attempt as interrupted, and the answer
became "yes".

**Cause.** Agents kept the reason only in memory, and only that of the controller's agent was read. Without one, adoption assumes the
coordinator's exit, which excuses the attempt. The request that stored it was not fenced either.

**Fix.** Agents and the coordinator write the reason to `abort.json`, and an adoption uses that of any agent with the latest plan. An
excused reason never replaces an earlier one. The coordinator's request carries its generation. A restarted agent does not resume an
aborted attempt. This costs one fsync per agent and invalid attempt. A crash loop that no coordinator or controller saw before its
agent restarted still counts as that machine's failure.

**Test.** `CampaignRebuildTest.unresolvedAttemptOutlastsTheAgentsRestart`, `AttemptEndTest` and `AttemptDirectoryTest`.
