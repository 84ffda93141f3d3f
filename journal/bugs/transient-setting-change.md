# A setting change that ended before the final read was unnoticed

**Found by** an independent tester (a model), by reading. A developer (a model) reproduced it on Redis: `CONFIG SET repl-timeout` on the
primary during the load, and then `kill-9`, gave `zero_loss` for the original settings.

**Cause.** Servers were described only at set-up and at the final read, when the changed primary is usually dead.

**Fix.** Each check of replication also describes every node: just before each round's fault, and every 10 s before that unless the
trial has harness faults. The ledger keeps a node's first differing description, which replaces its entry in `final_servers`, so the
existing rule applies. The Redis case is now inconclusive. Nodes that report no settings, like the built-in ones, are not queried.

**Cost.** One description per node and check, in parallel with that check. A silent node delays the fault by up to 10 s.

**Tests.** `SetupTest.serverChangeThatEndsWithThePrimaryIsRecorded` and `settingChangeBeforeTheFaultSurvivesATakeover` failed without the fix.

**Narrowed** by the servers' own change times. MySQL's `variables_info.set_time` dates each variable's last `SET GLOBAL`, and MariaDB's origin shows the first.
They are compared for four durability variables, while a node keeps its process and role, because failover tools set variables at a promotion.
PostgreSQL has only the time of the last reload, and Redis only a count of `CONFIG SET`. Failover tools advance both in ordinary runs, so neither is used.

**A stated limit**, `transient-setting-change`: a change that begins and ends between two answered queries. No interval removes that, because a
change can directly precede the kill, and by default neither `SET GLOBAL` nor `CONFIG SET` leaves a trace outside the dead process.
`SetupTest.settingChangeBetweenTwoQueriesIsRecorded` is expected to fail.
