# A killed MySQL server did not restart

**Found by** a campaign of safe rounds on a busy machine.

**Cause.** Another process had reused the PID in the socket's lock file, so the server exited.

**Fix.** The launcher deletes that file before each start.

**Test.** `MysqlRestartTest`.
