# A killed night's marker captured a `--resume` with another inventory

**Found by** an independent tester (a model), as a lead. Reproduced with a real coordinator and simulated agents.

**Symptom.** A night was killed and its directory deleted. `--resume` at that path, with entirely different agents, continued that
campaign, whose attempt those agents could never deliver.

**Cause.** The state directory's marker was selected by its path alone.

**Fix.** The marker lists the agents of all of the campaign's runs. One that no reachable agent knows is selected only if it shares an
agent with the inventory. Otherwise the run names the unfinished campaign and starts a new one.

**Cost.** One address per agent in each marker.

**Test.** `NightlyCampaignTest.killedNightIsNotRebuiltWithAnotherInventory`, which failed without the fix.
