# The Redis and Valkey adapter

All figures are from Redis 8.8.0 and Valkey 9.1.0 on a 32-core machine with a load average of 150 to 220 from other work.

## One WAIT at a time

`WAIT` blocks its connection for a replication round trip. The first write connection (last seen in 430c533) appended one
to every flush. A busy client flushes more often than a round trip completes, so its queue in the server grows until the
writes time out. The connection now keeps one `WAIT` outstanding and sends everything that arrived meanwhile as the next
group.

Alternating `kill-9` trials, 40 clients at 20,000 writes/s, fault after 10 s:

| Design | Acknowledged | Unanswered |
|---|---|---|
| A `WAIT` per flush | 87,756; 80,159; 90,872 | 139,991; 151,696; 130,066 |
| One outstanding `WAIT` | 221,506; 237,748; 236,421 | 959; 2,576; 1,414 |

Both counted zero loss. The cost of grouping is that a write can time out before it reaches the socket. It is recorded as
unanswered, which widens no bound. One oracle run reported "before marker follows the fault" for 13 clients for this
reason. The tap's records of two of them showed that the marked write had never been on the wire. The oracle has ignored
such writes since 1733b53.

The oracle's decoder had to learn `WAIT` too, because an integer reply to `RPUSH` alone is not an ack in this mode.

## Ranking candidates: a wrong guess

The obvious position is `master_repl_offset`. With it, Redis lost nothing in eleven faults, but Valkey lost 3,405
acknowledged writes in `double-failure`, confirmed by the oracle. The restarted replica had every write in its append-only
file and reported offset 0, so the manager promoted the lagging one (offset 911,024). Redis reported 1,174,169 after the
same restart, which hid the mistake.

The count was right, but the loss was caused by our adapter. `fence` now returns the sum of the list lengths, which grows
with the log and survives a restart, at the cost of a scan of the keys per election. The term of the last record is a
replicated key that each promotion sets.

## Storing the term

The built-in manager needs a term on each node that is durable and not replicated. Only the chosen option was built.

| Option | Judgement |
|---|---|
| A key | Replicated, read-only on replicas, and replaced by a full resynchronization. |
| A file written by the agent | The manager would reach it over a link that no fault affects. |
| A free-text parameter and `CONFIG REWRITE` | Chosen: `proc-title-template`, with process titles off. |

Checking and setting it takes two round trips, and a stalled link could deliver the second much later. Each role change
therefore first closes the connections of earlier ones. A fenced node is a replica of port 0.

## Sentinel behind link proxies

Sentinel assumes that everyone knows a server by the same address, while lossmeter gives each pair of processes its own
proxy. Replicas announce the manager's proxy, so partitions apply to Sentinel's probes. Sentinel is expected to repoint a
replica whose primary has another address once `failover-timeout` has passed (reasoned, not observed), so that timeout is
20 days. This rules out a retry of an aborted failover. Three Sentinels would need identical addresses for their votes and
so could not be partitioned separately; lossmeter starts one, and tests three through an attached cluster.

`split-brain` without `WAIT` lost 13,938 of 32,738 acknowledged writes, and the oracle found the same identities. With
`WAIT` it lost none.

## Refused settings

`sync` would be `WAIT 2`, which never succeeds with a node down. A fallback timeout would mean ignoring the result of
`WAIT`, which is a client bug and not a server mode. A replica has no unapplied backlog to stall or discard.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Redis and Valkey results

Lost acknowledged writes and their cause, from redis.yaml: one trial per cell, with
4 clients at 100 writes/s. Empty cells were not run.

| Manager and mode | Fault | Redis | Valkey | Cause |
|---|---|--:|--:|---|
| Sentinel, no `WAIT` | `one-way-partition` | 1,472 | | `async_replication`, `two_primaries` |
| | `full-partition` | 3 | | `async_replication` |
| | `split-brain` | 644 | 656 | `async_replication`, `two_primaries` |
| | `replica-lag` | 199 | | `async_replication` |
| | `double-failure` | 119 | | `no_quorum` |
| | `cluster-power-cut` | 0; 5 at 2,000 writes/s | | `async_replication` |
| Sentinel, `WAIT` | `split-brain` | 0 | | |
| Built-in, `WAIT` | `cluster-power-cut` | 0 | 0 | |
