# A reconnect just before a hook's kill left a round unresolved

**Found by** a reading of the journal (by a model).

**How it showed.** A client reconnected 0.9 s before a hook killed the primary. The round was `unread_primary`, which rules out "yes".

**Cause.** A hook may restart the node, and the roles record only changes, so nothing showed that the new connection had reached the old process.

**Fix.** Each load connection asks its server for the process identity that the role polls use, and `acks_started` records it as `process_identity`. A connection
to the process that last replied as primary is no restart's. Another or an unknown identity is judged as before, and so are acks of a silent node.

**Rejected.** The time of each node's last reply would have left the last poll interval and the clock offset, about 350 ms, undecided.

**Cost.** One more query per SQL connection. A Redis connection reads the default `INFO` instead of one section.

**Tests.** `WorkerEventsTest.reconnectJustBeforeAHooksKillLeavesNoPrimaryUnverified`. `AdapterContractTest` and `AttachedClusterTest` compare both identities on real servers.
