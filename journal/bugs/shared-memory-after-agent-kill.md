# PostgreSQL's shared memory outlived a killed agent

Found by a reading of the journal (by a model).

**Symptom.** After SIGKILL of the agent under a load with reconnecting clients, three System V segments remained. Linux allows 4,096.
The suspected orphans did not show: none of 66 processes remained after 5 s, because a backend exits with its postmaster.

**Cause.** Only a live agent removed a dead server's segment.

**Fix.** The start command marks the segment for removal as soon as the lock file names it, so it ends with the last process.
The same trial then left none.

**Test.** `PostgresqlReplicationTest.sharedMemoryEndsWithAKilledServerWithoutAnAgent`.

## Segments of set-up programs

A few segments were still left after many runs. A developer (a model) killed a trial's processes while `initdb` ran, and the segment of
its `postgres --boot` remained. Set-up programs now get their own IPC namespace if the agent may create one, which costs one
more process each. In the rerun, no segment appeared on the machine before the server's.
Test: `ServerDirectoryTest.setupProgramHasItsOwnIpcNamespace`, seen failing without the fix.

**Open** as `early-kill-leaks-segment`. That rerun's kill came before the start command had marked the server's segment, which
remained. Only a namespace closes this interval, and an unprivileged agent cannot count on one, for set-up programs either.
