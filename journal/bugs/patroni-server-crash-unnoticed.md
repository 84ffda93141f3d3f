# A crash of PostgreSQL under Patroni was no unplanned fault

Found by an independent tester (a model).

**Symptom.** A backend was killed during a partition. The crash ended the waiting commits before a client cancelled one, and the
trial gave `zero_loss`. Without the kill, it lost 4 writes.

**Cause.** The agent watched only a node's root process, and Patroni outlives its server.

**Fix.** The agent counts the server's own crash messages in the node's output as unplanned exits, until a step plans the node's
exit. It also checks every process of such a node for SIGSTOP. The first case is now `unplanned_database_fault`.
A kill or a stop of the postmaster itself was not run.

**Rejected.** A new process identity shows no crash, because Patroni also restarts a server to demote it. Ending Patroni with its
server would change the failover.

**Cost.** The agent reads that output as it grows.

**Test.** `PatroniCasesTest.crashOfTheServerIsAnUnplannedFault`, which failed without the fix.

## A crash without a message

Found by an independent tester (a model) of that fix.

**Symptom.** The same `zero_loss` with `log_min_messages = fatal`, or after SIGQUIT of the postmaster.

**Cause.** The server's log was the only evidence.

**Fix.** `SupervisedServer` tracks the checkpointer of a server that has a WAL writer or receiver. It exits at every crash and
shutdown. That exit is unplanned unless Patroni's log, whose level the user cannot set, shows a demotion, rewind or restart of
that postmaster within 5 s, or the startup process failed, which the restore judges. Both cases are now
`unplanned_database_fault`. One trial each of `kill-9`, `pause`, `one-way-partition` and `switchover`, and two rounds each of
`power-cut`, `graceful-shutdown`, `damaged-log-tail` and `full-partition`, stayed conclusive. Only Patroni 3.0.2 was run.

**Cost.** One more sample of the process tree every 500 ms. If Patroni restarts a standby without a demotion and needs over 5 s
between the two servers, the round is inconclusive; no run showed that.

**Remainder.** `exit-during-patroni-transition`. Without a crash message, a kill during a start looks like the failed start of a
diverged server, which the stock `pause` produces, and a kill during a demotion looks like that demotion.

**Failed attempt.** A developer (a model) tried the postmaster's exit status as further evidence, on PostgreSQL 15 with
`log_min_messages = fatal` and without Patroni. Only the failed start logged a line.

| Exit status | Planned | Unplanned |
|---|---|---|
| 0 | A fast or immediate shutdown | SIGQUIT during a start or a fast shutdown; a child's SIGKILL just before an immediate shutdown |
| 1 | A failed start | SIGKILL of the startup process, or of the checkpointer during a fast shutdown |
| Signal 9 | | SIGKILL of the postmaster |

A crash with status 0 during a demotion leaves the same status and log as the demotion, so these cannot close the issue. The
namespace's first process is also a shell, which discards an orphan's status.

**Test.** `PatroniCasesTest.exitWithoutACrashMessageIsAnUnplannedFault`, which failed without the fix, and `SupervisedServerTest`.

## A killed postmaster during a start or stop

Found by a developer (a model) who examined that remainder.

**Symptom.** With the default log level, SIGKILL of the postmaster that Patroni starts after a switchover gave `zero_loss`.

**Cause.** No sample had seen that server, and a killed postmaster logs nothing.

**Fix.** A postmaster that has logged its start or a shutdown request also logs its exit, even after a failed start. If the next one
starts without that line, the exit is unplanned. A reload cancels the expectation, because it may raise `log_min_messages`, and so does
Patroni's own SIGKILL. All 12 translations of PostgreSQL 15 translate all of these messages, so another language disables the rule.
The same trial is now `unplanned_database_fault`. Two rounds each of `kill-9`, `pause`, `switchover`, `one-way-partition`,
`damaged-log-tail`, `power-cut`, `full-partition` and `rolling-restart` had no unplanned fault in 50 starts of PostgreSQL 18. None of
those starts failed; failed starts of 15 and 18 were run without Patroni, and logged their exit.

**Still open.** A log level or language that hides those lines, SIGQUIT, and a kill after which no server starts before the final read.

**Test.** `SupervisedServerTest.serverThatDidNotLogItsExitWasKilled`, of which two cases failed without the fix.
