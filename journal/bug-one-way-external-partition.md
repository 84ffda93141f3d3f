# A one-way external partition was inconclusive (narrowed, still open)

**Found by** an independent tester (a model) of the fix 6439719a.

**Symptom.** A hook dropped the traffic from a semi-sync Redis primary to its replicas. The round was `insufficient_acks`, although
`failover.detection_timeout` was accurate.

**Cause.** The replicas' heartbeats still arrived, so `ReplicaContact` dated the partition just before the election.

**Fix.** A heartbeat no longer counts after a write that no replica has received. The same trial is `zero_loss`, and a primary whose writes a hook
paused is still `insufficient_acks`.

**What remains** (`partition-of-confirmations`). If only the replicas' confirmations are dropped, their positions advance and date the partition too late.
On SQL databases, the statuses equal those of a blocked load beside an application's writes, so ignoring them would reopen
[a false `zero_loss`](bug-overstated-detection-timeout.md). This was shown only in virtual time.

**Tests.** `ExternalWindowTest.heartbeatsDoNotPostponeAPartitionThatDropsOnlyTheLog`, and the expected failure
`positionsDoNotPostponeAPartitionThatDropsOnlyConfirmations`.
