# Rebuilding one night deleted the agents' copy of another

**Found by** an independent tester (a model) of the campaigns.

**Symptom.** Monday lost 938 writes and reached its deadline. The disk failed during Tuesday. After the rebuild of Tuesday, `--resume`
started a new campaign in Monday's directory, without the loss.

**Cause.** Since [an earlier fix](bug-archived-night-is-resumed.md), the agents keep a night that reached its deadline, but deleted it
at the end of any later run, including a rebuild.

**Fix.** A night with a finding stays until a run ends that has the same output directory, or started over 5 days later.

**Cost.** The agents keep the recordings and logs of such nights for 5 days instead of one.

**Remainder.** A night without findings, or an older one, is still deleted (`expired-night-not-rebuilt`). An agent cannot see whether
the output directory exists, and keeping every night would fill its disk.

**Test.** `NightlyCampaignTest.rebuildOfALaterNightKeepsAnEarlierOne`, which failed without the fix.
