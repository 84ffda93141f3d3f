# An inventory's open file limits were checked only by each attempt

**Found by** an independent tester (a model) of the machines' limits.

**Symptom.** With agents under `ulimit -n 1024`, a spread power cut of 400 relayed clients passed `--dry-run`. Every attempt then failed at start-up, and the exit code was 5.
The limit that a database node needs for its clients was checked equally late.

**Cause.** Only the agent compared its limit with the trial's needs, although it reports that limit to the coordinator.

**Fix.** A run and `--dry-run` refuse a trial if fewer agents have a sufficient limit than its placement needs.

**Remaining.** If enough agents have it, placement may still choose one that does not. That attempt is invalid, and is repeated.
Refusing every such inventory was rejected, because it can complete a campaign.

**Rerun.** The dry run and the campaign both exit with 2, and name the agent.

**Test.** `OpenFileLimitTest.refusesATrialThatEveryAgentWouldRefuse` failed without the fix.
