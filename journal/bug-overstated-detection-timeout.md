# Idle time before an external partition can pass as load (narrowed, still open)

**Found by** a reading of the journal (by a model), and reproduced in virtual time and on an existing Redis cluster.

**How it showed.** A hook blocks the writes, waits 5 s and then partitions the primary. The tool elects a successor 3 s later, but
`failover.detection_timeout` states 8 s. The measured idle time is under 500 ms, so the round can be `zero_loss`. A Redis primary whose writes were paused for 6 s got that verdict.

**Cause.** The controller still reaches the primary, so it infers the partition's time from the election and the stated timeout. A hook that
partitions at once, under a tool that does take 8 s, gives the same acks, roles, election and confirmation.

**Fix.** The partition is now never put before the primary's last observed contact with all of its replicas (`ReplicaContact`):

- On any database, a log position that appeared on the primary and then on every replica. An application's other writes and Sentinel's messages provide these.
- On Redis and Valkey, the age of each replica's heartbeat, which is sent once a second and reported in whole seconds.

**Cost.** A hook that cuts the primary off from the load and the tool, but from no replica, can now be `insufficient_acks`.

**What remains.** On a cluster whose log stands still, the idle time stays unseen: all of it on SQL databases, and by calculation up to about 2.6 s on Redis. That
needs both a wrong setting and an idle time that matches the error within 500 ms. lossmeter configures the tools that it starts with the stated timeout.

| Further option | Why not |
|---|---|
| The controller writes a heartbeat while acks are missing | Whatever blocks the load on the server blocks it too. During a planned switchover it could leave an errant transaction in the user's cluster |
| The SQL databases' own heartbeats | By default they are 10 or 30 s apart |
| Require acks until the confirmation | Every operator's partition, and every hook that goes on working, would be inconclusive |
| Read the tool's real timeout | An existing cluster's configuration gives no access to the tool |

**Tests.** `ExternalWindowTest.contactWithTheReplicasShowsThatThePartitionCameLater` and `AttachedClusterTest.idlePrimaryThatStillHasItsReplicasIsNotPartitioned`.
`ExternalWindowTest.idleTimeBeforeAPartitionShowsWithAnOverstatedDetectionTimeout` is the expected failure for what remains.
