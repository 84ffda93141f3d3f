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
