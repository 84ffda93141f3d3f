# Demoting a MySQL or MariaDB primary

## Problem

Two MariaDB switchovers in a row left a large share of the writes unanswered. The run below (8 clients, 500 writes/s for 20 s,
semi-sync, switchover, wait for the promotion and 3 s, switchover) reproduced it with 2,520 of 9,994.

My first guess was that both old primaries were stuck, leaving the third node without a replica. The logs showed otherwise.
The manager fences all nodes at once, so the old primary's commits wait for replicas that have left. Those commits block
`SET GLOBAL read_only = ON`, which failed with a lock timeout every 1.2 s until the end of the trial. The clients stayed on their
connections until `load.timeout`, and the second primary never received a write.

The same code hid a writable node: it stored the new role first, and both the status and the load's handshake then reported
"not a primary" for a server with `read_only=OFF`.

## Options

| Option | Result |
|---|---|
| Report the node as writable and change nothing else | Not run. Every healed partition under safe settings would leave two primaries. |
| Disable semi-sync, or `KILL QUERY` | Not run. Disabling it releases the waiting commits as successes that no replica has, and so does `KILL QUERY` on MariaDB. |
| `offline_mode`, or locking the account | Not run. MariaDB lacks the first, and the second races with a login in progress. |
| Withdraw the node from new clients, `KILL CONNECTION`, disable semi-sync, set `read_only`, store the role | 47 of 9,480 unanswered and none lost, in one run. The old primary rejoins. |

The last is used. `KILL CONNECTION` closes the socket before the commit is released, so no client sees a success. It is the
built-in manager's own fencing, and never runs on an attached cluster.

## Apply-stalls

A stall is `STOP REPLICA SQL_THREAD`, sent by the controller. The manager is another process, and its promotion and repoint both
started the applier again. The stall is now also a flag in the node's control table. A role change reads the flag before and after
starting the applier, which needs no lock that a partitioned manager could hold. A table lock would have needed no flag, but it
ends with its session, and so with a controller restart.

## The order of the kills

"No client sees a success" was wrong under MariaDB's `AFTER_SYNC`. A safe file lost 10 writes in three split-brains, twice with the
same seed, and the acks arrived during the old primary's demotion. One session waits for its whole commit group, so killing it
acknowledges the members whose sockets are still open. The waiting sessions are now killed last. In `MysqlFenceTest`, 9 of 16
unreplicated commits were acknowledged before and none after. The same seed then lost nothing in two runs.
