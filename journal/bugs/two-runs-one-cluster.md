# A run on another machine started between two attempts of a campaign

**Found by** a review of the manual's caveats (by a model).

**Symptom.** Two machines without a shared agent tested one existing cluster. The second started during the first one's `cleanup_hook`, so one run's hooks could act during the other's attempt.

**Cause.** A run was [visible](cluster-lock-ignores-aliases.md) only by an attempt's load and polls.

**Fix.** From before the first attempt until the run's end, the owner agent keeps one session on every node, and renews it twice a second. It has a named lock on MySQL and MariaDB, and a name on PostgreSQL and Redis.
A new run marks first, and is refused if it then sees another machine's marker. A fault can end one node's session, but the other nodes keep theirs, and it is opened again within a second. The marker
ends 30 s after the coordinator's last heartbeat. Runs that share the machine's lock ignore each other's markers, and wait as before.

**Rejected.** Keeping up the polls: a run could not tell its own from those of its lost machine. Letting a running campaign yield to a marker: two that had missed each other would both wait.

**Cost.** One more connection on each node, so a MySQL or MariaDB account needs a limit that is higher by one. Two runs that start in the same second can both be refused. A run that starts while no node replies sees nothing, but its
inspection of the nodes fails then.

**Tests.** `ClusterOwnerTest.runStaysVisibleBetweenItsAttemptsAndRefusesOnlyANewRun`, and `NodeUsageCheck` on five servers.
