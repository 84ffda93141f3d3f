# A wrapper script got the SIGINT of PostgreSQL's shutdown

**Found by** a review of the code (a model).

**Symptom.** If `postgres` was a shell script that ran the server without `exec`, `graceful-shutdown` stopped nothing, and the trial was `no_failover`.

**Cause.** [The SIGINT](postgresql-graceful-shutdown.md) went to the started process, and a shell does not forward it.

**Fix.** It goes to the process of that tree with the most children, which is the postmaster. Its program's name would not identify it, because
such a script often replaces a renamed server.

**Cost.** One scan of `/proc` before the signal.

**Test.** `PostgresqlShutdownTest.gracefulShutdownReachesTheServerBehindAWrapperScript`, a real trial, failed without the fix.
