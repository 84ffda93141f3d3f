# A refused night blocked the report of all nights

**Found by** an independent tester (a model) of the campaigns.

**Symptom.** A night was refused because its agent was down. From then on, `report nights/*` exited with 2.

**Cause.** The run creates and locks its directory before it contacts the agents, and left it behind without `campaign.json`.

**Fix.** A trial or campaign deletes a directory that it created and that holds only its lock. `report` still refuses an empty
directory, which could be a night whose files were deleted.

**Cost.** None.

**Test.** `NightlyCampaignTest.refusedNightDeletesOnlyADirectoryThatItCreated`, which failed without the fix.
