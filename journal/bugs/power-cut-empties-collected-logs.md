# A power cut of the coordinator emptied collected logs

**Finder.** [The full night](../night-under-faults.md), on `779ac274`.

**Symptom.** After the cut, 105 files `output.log` and 35 files `events.jsonl` of collected attempts were empty. One belonged to an attempt with an unplanned promotion, whose cause had to be read from the kernel's counters. No result changed.

**Cause.** The logs were not synced before the teardown deleted them on the agents.

**Fix.** `AgentClient.fetchLogs` syncs the files and their directories. The other files that the cut emptied are derived, and the resumed coordinator wrote them again.

**Test.** `LogTransferTest`.
