# The origin of each ack, and one timeline of primaries

## Problem

The ledger named only the node of an ack. Which process or term had sent it was inferred from the workers' events, the times of the role polls, a clock
allowance of 250 ms and the other nodes' terms. That took four rule classes, and each new case added an exception. It was wrong in both directions:

| Symptom | Cause |
|---|---|
| A late ack of a silent primary gave bounds of 1 to 271 for a loss of 1 (trial seed 6,080,336, campaign seed 130,089) | Without a quorum, nothing ruled out a re-election |
| Delayed polls before a restart gave 0 to 489 for no loss (seed 8,512,307) | The delayed acks looked like those of another process |
| A Redis that restarted within a second had every ack as its upper bound, in 2 of 5 runs | Its first acks preceded its first poll |
| Under Sentinel, `rejoin` never fired and `current-primary` killed a replica | The triggers had their own list of primaries, in which a restart beside the successor counted as a promotion |
| A report said "Observed: The failover tool promoted database-1", which had only restarted | The causes had a third such list |
| Bounds changed when a worker's machine was lost with its events | The controller stored conclusions (`primariesVerified`) to compensate |

## Choice

Each client's ledger stream records the origin (node, process, term) whenever it changes. That costs one record per connection. On the write path, the
comparison of a node's name became that of an origin. In three alternating runs of `benchmarks/night_load.py --seconds 30 --rounds 1 --fault kill-9` on 32 cores,
the workers used 14.7 to 15.1 µs per write before and 14.1 to 15.5 after, and all processes 44.5 to 48.6 and 43.1 to 47.1.

`PrimaryTimeline` matches each origin with the promotions that polls saw. An origin without a match is an unread primary, unless a linear log holds one of
its acks. No rule about primaries reads an event or the time of an ack. The selectors, triggers and causes use the same class, without origins, because the
controller and the report do not replay the ledger. They therefore name only primaries that a poll saw.

### What serves as the term

| Server | Chosen | Rejected |
|---|---|---|
| Built-in | The handshake's term. `PINTERM` makes the node reject the connection's writes in any later term | The term in each reply. It adds bytes to every ack, and stock clients and the oracle's wire tap expect an integer |
| Redis, Valkey | `master_replid2` and `second_repl_offset`, which only a promotion sets | `master_replid`. It also changes when the first replica connects to a restarted master, which would be a false unobserved primary after every restart |
| An existing MySQL or MariaDB | The count of `START REPLICA` statements | The GTIDs of other servers. They change while a writable primary applies its backlog or follows a passive peer, and a cluster may have none |
| Other MySQL, MariaDB and PostgreSQL | The built-in manager's term. Under Patroni the process suffices, because a demotion restarts it | |

Redis's two fields were first used as reported. A master without a backlog clears them when its first replica connects. In one real trial
on a loaded machine, the workers connected in the 430 ms between the promotion at set-up and that moment, and every poll came later. Their
origin then matched no poll, and the first primary counted as unobserved. The fields are now ignored while `repl_backlog_active` is 0. Such a
process has not copied another node, because a synchronization creates the backlog. Ignoring only the offset 1 was rejected: it would miss a
later promotion of a restarted node, and would hide one that followed a synchronization at offset 0.

### Stale origins

Real servers are asked once per connection. `OriginCheck` demotes and re-promotes one process while a connection is idle, and then writes on it.

| Server | The idle connection |
|---|---|
| Built-in | is rejected |
| PostgreSQL, MySQL and MariaDB under the built-in manager | was closed by the fence |
| Redis and Valkey under the built-in manager | was closed by the promotion |
| An existing MySQL or MariaDB | gets an ack, under its earlier term |

A query with each write would slow the load. A query after a slow ack fails exactly when the server is killed, and would leave ordinary rounds with unknown origins.
The rules allow for the stale origin instead:

- Each later promotion of the same process is a possible sender, of the acks that the markers do not put before it.
- An ack that was sent after the process's last observed demotion is an unobserved primary's.
- `TermlessReelection` covers a deposed primary that misses polls while its successor fails.

One case remains undetected: a process is demoted, copies another node and is promoted again while no poll reaches it, no other node is seen as primary or
acknowledges a write, and no client opens a new connection to it. A worker [now opens one](bugs/stale-origin-reelection.md) after a gap in its acks.

### Adapters that name no process

Their origin counts the markers before the connection, so old and new connections differ. A new connection after a step that may restart its node needs a
later promotion of that node. Requiring the identity was rejected, because it would make every kill by a hook inconclusive for existing adapters.

## The new rules beside the old

Both ran the same 3,000 trial seeds from 20,000,000. Two seeds violate invariants about machine failures under both. The other 2,998 have no violation.
No lower bound changed, and no upper bound rose. Rounds with unequal bounds fell from 187 to 130, and `zero_loss` rounds rose from 3,870 to 3,895.

| Rounds | Old reason | Difference |
|---|---|---|
| 33 exact, 4 narrower | Acks after the successor's last read | The old rule took any later ack of the former primary's node for a deposed one. The term shows which followed its re-election |
| 11 exact, 34 narrower | Unread successor | The upper bound now omits that primary's own acks and those of later terms of a node that was primary before. A promotion without an ack of its own no longer counts |
| 6 exact | A restart beside a concurrent promotion | The old rule took any second promotion of a node for a restart, although its term was higher |
| 4 exact | Unobserved primary | The late acks have the origin of an observed one |
| 2 exact, 2 narrower | A gap in the polls | No ack has the origin of a restart in the gap |
| 1 exact | Lost events | No rule needs them |

The rounds are grouped by the old result's reasons, and the explanations come from reading one seed of each group but the last. In three seeds the controller's
own decisions differed, so their later timing did too.

The simulated servers always report exact origins. To test the rules for weaker ones, the client was changed to keep its handshake's origin, once with a term that
is no number and once without a process. Each variant ran 600 random trials, 150 crash loops and 200 hidden restarts with no violation, apart from the check
for exact counts, which was switched off. That change is not kept, and rule tests cover these origins.

## What went wrong on the way

- Seed 20,001,629 got a wider bound at first. A primary was fenced, elected again for 60 ms and replaced, and the old rules had never noticed that term. One process
  that is elected twice in a row keeps its data, so either term now stands for both.
- The first version cleared a restarted primary by its position, although it had started just after another node's election and lacked that node's acks. Campaign seed 103,783
  broke `TRUE_LOSS_IS_WITHIN_BOUNDS`; none of the 3,000 trial seeds did. Each restart is now compared with every promotion that may have begun before it.
- A promotion was assumed to follow its node's last failed poll. But a poll times out a second after the node went silent, and the node can be elected in between. A named
  scenario gave bounds of 17 to 17 for a loss of 92, and 72 of its 300 seeds broke the bounds. A promotion is now dated from the node's last contact, and none does. Nor do 6,000 random
  sequences of restarts, partitions and switchovers while the controller is cut off from some nodes, 252 of which had an unobserved primary.
- A round whose read has no cut passes its acks to the next round, where their origins looked unobserved.

## Cost

Without ack times, only markers order a deposed primary's acks and its successor's end. If an operator makes the successor follow a restarted primary, all
acks of that restart raise the upper bound: 1,282 to 2,286 on Redis, where the old rules gave 1,397 to 2,629 in another run. A deposed primary without a term that
stopped acknowledging between a step and the next election now counts as possibly re-elected.

A failback of an existing Patroni cluster showed that cost. The oracle counted 7,299 lost writes, and lossmeter 7,021 to 22,309 with `unread_primary`. The 278 writes, in three
rounds, were a deposed primary's last acks: the read of its successor lacked them, and the failback made them present. In the round that was traced, that primary answered no poll during the read, and the
last marker before these writes was 6 s older than the promotion, so `TermlessReelection` could not rule out that it had sent them after a re-election. The bounds hold, and the
oracle reports a wrong class because it does not model that rule. A marker when a primary stops answering would make such a count exact.
