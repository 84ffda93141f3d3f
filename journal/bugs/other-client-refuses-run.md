# A health check made every run fail with "cluster is in use"

**Found by** an independent tester (a model) of the fixes for existing clusters.

**Symptom.** One session that ran `SELECT 1` each second in the database `lossmeter` of an existing MariaDB cluster refused every run.

**Cause.** The [check for another run](cluster-lock-ignores-aliases.md) took any active session in that database for lossmeter's, on MySQL too.

**Fix.** The sessions of the load and of the polls hold a named lock, and only those count. PostgreSQL and Redis already identify their sessions. A restarted owner's
clean-up still waits for any session in that database.

**Cost.** One more statement for each load connection, and for each poll of an existing cluster. A run of 0.4.0 on another machine is not seen.

**Test.** `MysqlNodeUsageTest.detectsLoadAndPolls`.
