# MariaDB's thread pool still blocks the probes of an existing cluster

**Status: open.** **Found by** a tester (a model), by reading the [fix for started servers](mariadb-thread-pool-unresolved.md).

**Symptom.** An existing semi-sync cluster had `thread_pool_size = 2`, and 16 clients. A hook stopped the replicas' receivers, and 3 s later another killed the primary. The round was `insufficient_acks` and `fault_missed`.
Without the pool it was `zero_loss`. Each ran once. A router also leads to the ordinary port; that case was not run.

**Cause.** The polls and admission probes wait in the pool behind the commits that wait for a replica.

**Options.** None was built.

| Option | Objection |
|---|---|
| The server's own `extra_port`, if it has one | It is not the load's route. A hook or router that blocks the ordinary port would leave the probe `admitted`, which can give a false `zero_loss` |
| Lowering `thread_pool_stall_limit` | It changes the user's cluster, and needs a privilege that the account must not have |
| One long statement that keeps its thread and returns a result every 100 ms | It might serve the polls, but shows nothing of the client's route to the server |

**Test.** `MysqlAdmissionProbeTest.probesAndPollsBypassABlockedThreadPool` expects the failure.
