# lossmeter must take a hook's word for what it did

**Found by** a review of the manual's caveats (by a model), as `hook-applied-trusted` and `hook-fault-type-unchecked`.

**Symptom.** A hook that prints `applied` before replication is cut lets the replicas catch up, and a `power-cut` hook that only kills keeps the page cache. Both can give `zero_loss` for a fault that would lose writes.

**Why no fix is possible.** In both cases, a correct hook on a safe cluster gives the same observations.

- Once the workers are cut off, no write arrives, so the replicas' positions stand still whether their links are cut or not. Servers list a cut link as connected until its timeout. Replicas that advance after the line prove
  nothing either: a fault that cuts only the clients is legitimate. A write from the controller would test the link, but would change the load at the fault.
- A server that had synced everything returns from a power cut exactly as from a kill, and no supported server's protocol reports its machine's boot. A refused connection proves no kill, because a firewall or a virtual
  machine's host can send the reset.

A hook that only pauses or cuts off its target [can be detected](hook-fault-type-unchecked.md).

**Result.** Both remain stated limits in [Guarantees](../../docs/guarantees.md#limits).
