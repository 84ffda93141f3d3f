# A connection hid its node's re-election (partly fixed)

**Found by** a reading of the journal (by a model), and reproduced by a developer (a model).

**Symptom.** A proxy in front of an existing MariaDB primary blocked the controller's polls, and held the load's requests for over 300 ms. Meanwhile a hook demoted the node, deleted five rows on it and promoted it again.
It served the same connections for 1.5 s, and was killed. Its successor had the rows, and the trial was `zero_loss`. Without the blocked polls, it was `unread_primary`.

**Cause.** A connection learns its [origin](../ack-origins.md#stale-origins) once, and neither `read_only` nor `REPLICAOF` closes it.

**Fix.** Under the built-in manager, a Redis or Valkey promotion first closes the load's connections to that node, as the other databases' fences do. Under any other tool, a worker opens one more connection
when an ack ends a gap of 250 ms. If that shows the same process in another term, the older connections drain and are replaced. Their successors' acks reveal the new primary. No ack waits for this check.

**Rerun.** The same trial is inconclusive, with `unread_primary`.

**Cost.** Without the built-in manager, one login per worker and gap. Below four writes a second per worker, that was one for each write, so recurring checks [now share a connection](term-checks-exhaust-login-quota.md).

**Still open.** While no poll reaches the node, its re-election takes under 250 ms, or it dies before a new connection has an ack. Only a query with each write would show both, and that slows every load.

**Tests.** `RedisReplicationTest.shouldCloseTheConnectionsOfTheEarlierOriginAtAReelection` failed without the first part. `StaleOriginTest` covers the second, and has the expected failure.
