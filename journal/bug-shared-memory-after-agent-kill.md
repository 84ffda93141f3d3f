# PostgreSQL's shared memory outlived a killed agent

Found by a reading of the journal (by a model).

**Symptom.** After SIGKILL of the agent under a load with reconnecting clients, three System V segments remained. Linux allows 4,096.
The suspected orphans did not show: none of 66 processes remained after 5 s, because a backend exits with its postmaster.

**Cause.** Only a live agent removed a dead server's segment.

**Fix.** The start command marks the segment for removal as soon as the lock file names it, so it ends with the last process.
The same trial then left none.

**Test.** `PostgresqlReplicationTest.sharedMemoryEndsWithAKilledServerWithoutAnAgent`.
