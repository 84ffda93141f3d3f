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
