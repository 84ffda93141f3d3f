# A one-way external partition was inconclusive

**Found by** an independent tester (a model) of the fix 6439719a.

**Symptom.** A hook dropped the traffic from a semi-sync Redis primary to its replicas. The round was `insufficient_acks`, although
`failover.detection_timeout` was accurate.

**Cause.** The replicas' heartbeats still arrived, so `ReplicaContact` dated the partition just before the election.

**Fix.** A heartbeat no longer counts after a write that no replica has received. The same trial is `zero_loss`, and a primary whose writes a hook
paused is still `insufficient_acks`.

**Second fix.** If only the replicas' confirmations were dropped, their positions advanced and dated the partition too late. A developer (a model) reproduced that on
existing PostgreSQL and Redis clusters. The statuses equal those of a blocked load beside an application's writes, so the controller now
[asks the primary](overstated-detection-timeout.md) whether a commit waits for its replicas. Neither contact nor an ack counts after the start of a wait that lasts until the
election. Both trials are now `zero_loss`, as is one on MariaDB.

A first version followed the oldest waiting commit, and failed on real servers: a client's cancel request ends that wait with an ack. The adapters therefore
compare the replicas' confirmations.

**Tests.** `ExternalWindowTest.heartbeatsDoNotPostponeAPartitionThatDropsOnlyTheLog`. `positionsDoNotPostponeAPartitionThatDropsOnlyConfirmations` and
`lateAckDoesNotPostponeAPartitionThatAWaitingCommitShows` were seen to fail without the second fix.
