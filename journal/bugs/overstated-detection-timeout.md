# Idle time before an external partition can pass as load

Fixed in 0.4.0 by [admission probes](../admission-probes.md). The rest describes 0.3.0.

**Found by** a reading of the journal (by a model), and reproduced in virtual time and on an existing Redis cluster.

**How it showed.** A hook blocks the writes, waits 5 s and then partitions the primary. The tool elects a successor 3 s later, but
`failover.detection_timeout` states 8 s. The measured idle time is under 500 ms, so the round can be `zero_loss`. A Redis primary whose writes were paused for 6 s got that verdict.

**Cause.** The controller still reaches the primary, so it infers the partition's time from the election and the stated timeout. A hook that
partitions at once, under a tool that does take 8 s, gives the same acks, roles, election and confirmation.

**Fix.** The partition is now never put before the primary's last observed contact with all of its replicas (`ReplicaContact`):

- On any database, a log position that appeared on the primary and then on every replica. An application's other writes and Sentinel's messages provide these.
- On Redis and Valkey, the age of each replica's heartbeat, which is sent once a second and reported in whole seconds.

**Cost.** A hook that cuts the primary off from the load and the tool, but from no replica, can now be `insufficient_acks`.

**Second fix.** That left the idle time unseen where the log stands still. A developer (a model) reproduced `zero_loss` on existing async PostgreSQL 15 and MariaDB 10.11
clusters (a lock for 5 s) and on Redis (a pause of 1.2 s). Under any tool but the built-in manager, the stated timeout can now only postpone the partition. Its time is the
first of three observations: the start of a commit's wait for the replicas that lasts until the election (`ClusterObserver.findUnconfirmedCommit`), the end of the hook unless acks
followed it, and the election. All three cases are now `insufficient_acks`, also with semi-sync. A hook that partitions a semi-sync primary and then sleeps for 5 s is
conclusive on all three, with about 200 ms of measured idle time.

**Its cost.** One query of the primary per 100 ms without acks, during external steps only. A round is newly `insufficient_acks` if the acks end while no commit waits for a replica,
the controller still reaches the primary, and the hook or operator confirms over 500 ms before or after the last ack. An example is a slow hook that cuts the load's path before the replicas'. Its
observations equal those of the false `zero_loss`. This is the known issue `slow-partition-hook`, with the expected failure
`ExternalWindowTest.slowHookDoesNotPostponeAPartitionWithoutAWaitingCommit`.

**What remains.** A hook that blocks the load, exits, and leaves the partition to a background job. These two runs give the same observations, so no rule can separate them:

| | Hook at 20 s | At 25 s | The tool needs | Observed, with a stated timeout of 8 s |
|---|---|---|---|---|
| Under load | Drops the load's packets, then the replicas', and exits | | 8 s | Acks end and the hook exits at 20 s, clients time out, all positions are equal, no commit waits, election at 28 s |
| Idle | Drops the load's packets, and exits | Its job drops the replicas' | 3 s | The same |

The manual recommends the first, so it must stay conclusive. On Redis, heartbeats still reveal more than about 2.6 s.

| Further option | Why not |
|---|---|
| The controller writes a heartbeat while acks are missing | Whatever blocks the load on the server blocks it too. During a planned switchover it could leave an errant transaction in the user's cluster |
| The SQL databases' own heartbeats | By default they are 10 or 30 s apart |
| Require acks until the confirmation | Every operator's partition, and every hook that goes on working, would be inconclusive |
| Read the tool's real timeout | An existing cluster's configuration gives no access to the tool |

**Tests.** `ExternalWindowTest.contactWithTheReplicasShowsThatThePartitionCameLater` and `AttachedClusterTest.idlePrimaryThatStillHasItsReplicasIsNotPartitioned`.
`ExternalWindowTest.idleTimeBeforeAPartitionShowsWithAnOverstatedDetectionTimeout` and `commitThatWaitsUntilTheElectionShowsThePartition` were seen to fail
without the second fix, and each adapter tests its query. `idleTimeShowsBeforeAPartitionThatFollowsTheHook` is the expected failure for what remains.

## Third fix: a heartbeat that writes no data

The first option above assumed a write to a table. PostgreSQL logs a commit record for `SELECT txid_current()`, which needs no table and awaits no standby. Redis and Valkey send
`REPLCONF GETACK` for a `WAIT`. Neither needs a further privilege.

**Fix.** While acks are missing during an external step, the controller calls `ClusterObserver.sendHeartbeat` every 100 ms. A heartbeat that every replica receives shows that there is no partition yet.
One that no replica receives until the election dates the partition. An existing PostgreSQL now reports its received position, so that stalled replay does not pass for a partition.

In these trials on existing clusters, a hook revoked the load's write privilege before the partition:

| Case | Idle time before the fix | With it |
|---|---|---|
| PostgreSQL, partition 5 s after the hook | 51 ms, which passes; 1,120 and 3,333 ms in two further runs | 4,486 ms, `insufficient_acks` |
| PostgreSQL, hook exits 4 s after the partition | 3,979 ms, `insufficient_acks` | 223 and 316 ms, `zero_loss` |
| Async Redis, the same | 4,094 ms, `insufficient_acks` | 248 and 305 ms, `zero_loss` |

A first version waited for a sample without any ack. With a slower hook on an overloaded machine it measured up to 1,051 ms, so the heartbeat now follows the first shortfall.

**Cost.** Up to ten empty commits or `WAIT` commands a second. By reading, a hook that cuts a PostgreSQL primary off from the load and the tool, but from no replica, is now `insufficient_acks`, as on Redis.

**What remains.** Both known issues, on MySQL and MariaDB: the account can advance the binary log only by a transaction, which takes a GTID and waits for semi-sync. By reading, a Redis
under `CLIENT PAUSE WRITE` defers `GETACK`, so only its replicas' heartbeats reveal a later partition.

**Tests.** Three cases of `ExternalWindowTest.heartbeatsDateThePartitionOfAnIdlePrimary` were seen to fail without the fix. `UnconfirmedCommitCheck.checkHeartbeat` runs on the real servers.
