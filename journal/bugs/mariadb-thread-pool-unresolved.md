# MariaDB's thread pool made safe rounds unresolved

**Found by:** an independent tester (a model) of the servers.

**Symptom.** With `thread_handling = pool-of-threads`, 11 of 11 partition rounds were `insufficient_acks`. With 40 or more clients, attempts ended as `no_primary` or `round_read_failed`.

**Cause.** A commit that waits for a replica blocks its group of the pool, which gains one thread every 500 ms. The admission probe and the polls queued behind the load. The built-in manager then took a new primary
for unreachable, and fenced its only replica.

**Fix.** The inspection records the pool's size. Such a server gets an `extra_port`, whose sessions have their own threads, for the polls, reads, admission probes and built-in manager. Link faults apply to it as to the main port.
The load, its cancels, the replicas and a user's failover tool stay in the pool, so the system is no safer.

| Rejected | Why |
|---|---|
| `thread_pool_priority = high` for lossmeter's sessions | By the server's design, they would still wait for a new thread, and a probe has 500 ms |
| Dropping the option, or more threads | The pool decides how many commits wait at once, and when a replica can connect |
| An `extra_port` for every MariaDB | A hook that blocks the main port would no longer hide the node from the manager |

**Cost.** One more port for each such node. An existing cluster has no known `extra_port`, and a router leads to the main port, so probes there still wait in the pool. That can make a round inconclusive, and never `zero_loss`.

**Test.** `MysqlAdmissionProbeTest.probesAndPollsBypassABlockedThreadPool`. The tester's trial, with 60 clients, now has three `zero_loss` rounds.

## The replicas' logins

**Found by:** an independent tester (a model) of the fix above, which was incomplete.

**Symptom.** In 4 of 6 rounds (a pool of 4 with 60 clients, and one of 2 with 16), the new primary acknowledged no write: `no_failover`. The restore then took over two minutes, and once ended as `restore_failed`.

**Cause.** The built-in manager opens a primary for writes before it repoints the replicas. Commits block the pool meanwhile, and each step of a replica's login queues behind the reconnects of clients that timed out.
A user's tool with that order has the same outage. But here the order and the restore are lossmeter's, and a tool that attaches a replica first has none.

**Fix.** After a repoint, `ThreadPoolDrain` sets the primary's `thread_pool_stall_limit` to 1 ms until a replica confirms, for at most 2 s. The restore does the same before it waits for commits.
Each change lasts 200 ms, in one statement that the server completes even if its client dies. A primary that can fall back is left unchanged, because an earlier replica could prevent a fallback and its losses.

| Rejected | Why |
|---|---|
| Replicas on the `extra_port` | They would also reconnect at once after a link fault, which a user's replicas cannot |
| Repointing before the promotion ends | Faults would no longer meet a writable primary without replicas, as they do without a pool |
| Locking the load's account until a replica connects | A manager that is killed in between would leave it locked |

**Cost.** Such a repoint takes up to 2 s longer, and the load's queued cancels run sooner during it. The downtime is that of a tool that attaches a replica first.
A replica that connects later, after a link fault or under a user's tool, still waits in the pool as it would in production, and the round can be `no_failover`. The restore after such a round took under 8 s.

**Test.** `ThreadPoolDrainTest`. The tester's reproduction (a pool of 4) and the partition trial (a pool of 2) now have 5 of 5 `zero_loss` rounds.
