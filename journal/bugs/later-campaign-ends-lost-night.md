# Rebuilding one night deleted the agents' copy of another

**Found by** an independent tester (a model) of the campaigns.

**Symptom.** Monday lost 938 writes and reached its deadline. The disk failed during Tuesday. After the rebuild of Tuesday, `--resume`
started a new campaign in Monday's directory, without the loss.

**Cause.** Since [an earlier fix](archived-night-is-resumed.md), the agents keep a night that reached its deadline, but deleted it
at the end of any later run, including a rebuild.

**Fix.** A night with a finding stays until a run ends that has the same output directory, or started over 5 days later.

**Cost.** The agents keep the recordings and logs of such nights for 5 days instead of one.

**Test.** `NightlyCampaignTest.rebuildOfALaterNightKeepsAnEarlierOne`, which failed without the fix.

## A lost night without findings

**Cause.** An agent cannot see whether an output directory exists, so it still deleted such a night at the end of any later run.

**Fix.** The coordinator can see that. Its final marker names the earlier nights whose [disk is intact](moved-night-is-resumed.md),
and the agents keep every other night for the 5 days.

**Cost.** Jobs that wipe their workspace, or have no lasting state directory, leave 5 days of recordings and logs on the agents.

**Test.** The row without a loss in the same test, which failed without the fix.

## Why the rest cannot be fixed

`expired-night-not-rebuilt` remains for a night N that reached its deadline, if a run ends later at N's path or over 5 days after N.

| | History 1 | History 2 |
|---|---|---|
| After N | The job uploads its workspace and deletes it | The disk fails and is replaced |
| Later nights | The nightly command, each uploaded and deleted | The same |
| After any number of days | Nothing | The operator rebuilds N |

Until the last row, every process has the same files, arguments and replies in both, so the agents keep or delete N alike. History 2
needs N for an unbounded time. Every night of history 1 is such an N, so the agents would keep all of them until their disks are full,
and no trial could start. Any rule therefore has a limit. Its value is a choice.

A run at N's path ends it early for another reason. Afterwards, `--resume` in an empty directory at that path could mean N or its
successor, with identical input. It selects the successor, so no command could reach N's copy.
