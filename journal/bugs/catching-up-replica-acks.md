# Safe semi-sync lost writes that a replica confirmed during its catch-up

- **Found by** an independent tester (a model) of the built-in database, and earlier by a detection benchmark.
- **Symptom.** A replica restarted with an empty disk and confirmed writes while the other's link stalled. The primary then lost
  its log's tail. The manager promoted the stalled replica, and 2,322 acks were lost although one intact copy existed.
- **Cause.** The catching-up replica's acks counted, but the election never considered it.
- **Fix.** Once every node has reported, a node without a vote wins if its log is strictly the newest. Until then, under safe
  settings, no election can go without it unless the old primary is running and holds every ack.
  [The options](../old-database-disks.md#third-decision-a-node-without-a-vote-can-win). The write path is unchanged.
- **Why the simulation missed it.** It damaged the disk of only one node, and sent a whole catch-up in one message, so no
  replica ever confirmed a part of it. The oracle only counts; it had no scenario with two damaged disks.
- **Tests.** `OldDiskTest.promotesIncompleteDiskOnlyWithTheNewestLinearLog`, and
  `DatabaseSimulationTest.shouldKeepAnAckWhoseLastCopyIsOnANodeThatIsCatchingUp`, which damages two disks under semi-sync and
  sync, one of them from snapshots. Without the fix its seed 472 loses an ack; with it 5,000 seeds pass.
