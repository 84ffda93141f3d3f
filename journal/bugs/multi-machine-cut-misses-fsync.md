# A power cut of several machines missed the delayed fsync

**Found by** a reading of the journal (by a model), and reproduced by a developer (a model).

**Symptom.** On three agents at 10 writes a second, PostgreSQL's `remote_write` lost a write in only 1 of 5 rounds of `cluster-power-cut`.

**Cause.** The preset delays the standbys' fsyncs by 50 ms, and cuts the power at an ack. A cut of several machines is [scheduled](late-power-flag-hides-loss.md) 200 ms and nine round trips after that ack, when the fsync has ended.

**Fix.** At the ack, `SyncHold` stalls the delayed disks, and it ends that stall once the power is gone. They then hold what they would hold after an immediate cut. This applies to the user's own steps too.
A stall can stop the acks, so that a survivor or a replica with a healthy disk would catch up. It therefore needs a cut of all nodes, and a delay on every replica.

| Rejected, by reasoning | Why |
|---|---|
| A delay of 500 ms in the preset | It changes the fault on one machine too, does not help the user's steps, and is too short for distant machines. Under a short `load.timeout`, no safe commit would be acknowledged |
| A shorter lead | A busy agent would get the schedule late, and the round would be inconclusive |

**Rerun.** The same trial lost a write in 5 of 5 rounds.

**Cost.** Two more requests to the agents, of which one precedes the cut. A cut that leaves a survivor, or a replica without a delay, still follows its ack by the whole lead.

**Test.** `SyncHoldTest` replaces the expected failure in `StackTest`, which required a longer delay.
