# The nightly command fenced a night that was still running

**Found by** an independent tester (a model), once.

**Cause.** A campaign with a locked directory was always taken for one to rebuild.

**Fix.** Only `--resume` in an existing empty directory replaces a running coordinator, as the manual says. The cost is that the second
night is refused.

**Test.** `NightlyCampaignTest.runningNightIsNotAdopted`.
