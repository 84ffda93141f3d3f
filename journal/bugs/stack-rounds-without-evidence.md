# Five faults of the failover tools' stacks

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A MySQL router or application could log in as the administrator | Both accounts had the attempt's token as their password | The load's password is a SHA-256 digest of the token | `AttachedMysqlTest` |
| `not_settled` after a tool stopped a restarted primary | The restart waited for a role or an exit, and the supervisor outlives its server | The supervisor logs the stop, and the agent reports it. A marker file was rejected, because a stalled volume would block the agent's status | `FaultStepsTest`, `SupervisedServerTest` |
| One failed lookup of an ack's node raised the upper bound to every ack | The lookup is a second round trip, which the fault interrupts | See below | `SqlWriteConnectionTest` |
| `not_settled` after a site lost its Sentinel | Any Sentinel without a reply counted as electing | A minority whose exit the agent confirms is left out. Taking a closed connection as that evidence failed, because a machine without power is silent. Restarting it in the preset would not have helped a user's own steps | `SiteTrialTest` |
| A killed gateway was `no_primary`, which blames the database | Nothing watched that process | It is a machine failure, like a failed volume | `NamespaceTrialTest` |

## The lookup

MySQL has no `RETURNING`. `LAST_INSERT_ID(@@server_id)` would put the node into the OK packet, but makes the statement unsafe for a statement-based
binary log. A second statement in the same request needs multi-statement connections, which changes what `load.sql` can do. Neither was built.

The lookup matters only if the route can move a connection. If every handshake of a worker carried the server's own connection ID, the route relays bytes, so
a failed lookup leaves the connection's first origin. Behind a pooler that speaks the protocol, the node stays unknown.
