# Paths to a false zero_loss after rounds were added

A model that had not written the controller, rules, campaigns or adapters' reads compared them with the design. Each
change below has a unit test, except the MySQL one, which runs on real servers.

| Problem | Evidence before the change | Options | Choice |
|---|---|---|---|
| A restart step ended when the port opened, before crash recovery | A node that became writable 17 s after its restart left a valid result | A readiness check in each adapter; a wait in the controller | The controller waits for the node's first status. It needs no knowledge of a database, and does not delay later steps, which may be meant to hit the recovery |
| The coordinator took a round's loss from one last poll | Bounds of 7 to 9 that it had polled were absent from the invalid result | Keep them in memory; write them to disk | Disk, because a resumed coordinator may not reach the agents either. An agent that returns reopens a replaced attempt |
| An overstated detection timeout dated an external partition too early | 4.5 s of missing acks were measured as 0 | The hook's end; the last ack | The last ack. An operator confirms seconds after the effect, so the step's end would make every such trial inconclusive |
| A node that only the clients reached could serve unread | Found by reading | Treat an unreachable node as a gap; use the ledger's acks | The acks. A killed node is unreachable in almost every round |
| The built-in manager's quorum depended on `fault.count` | With three nodes, `ack_point: receive` and a restarted primary, only a trial with rounds waited for a follower | Drop the rule and let the restore wait for the manager; always apply it | Always. The first guess, that three nodes are unaffected, was refuted by an existing test |
| MySQL's final read waited 2 s for commits | An overloaded table gained 10,169 unanswered rows after the read | A longer fixed wait; wait while sessions end | The latter, which keeps 2 s for a sole survivor |

A primary that stops acknowledging for good, and is partitioned later, still looks like one that was partitioned at its
last ack: clients and probes see the same in both cases.
