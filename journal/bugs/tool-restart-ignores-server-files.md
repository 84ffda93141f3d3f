# `lossmeter-server restart` demoted a MySQL server for the user's tool

**Found by** an independent tester (a model) of applications and failover tools.

**Symptom.** With server files that lack `read_only`, a tool restarted the former primary. The server returned read-only and the trial said
`zero_loss`, although it returns writable in production.

**Cause.** The agent chooses the init file when it launches a node, and the first launch and a restore choose the one that is always read-only. The
supervisor repeated that command for every later start.

**Fix.** Each later start appends the init file that follows the user's files, and the server runs the last one.

**Tests.** `SupervisorScriptTest.everyRestartOfTheServerHasTheRestartArgumentsOnce` and `MysqlRestartTest.serverThatAToolRestartsIsWritable`.
