# An existing MariaDB whose account uses ed25519 was refused

**Found by** an independent tester (a model) of the connectors.

**Symptom.** Set-up ended with `unsupported authentication method: client_ed25519`, before any write.

**Cause.** The JDBC driver has that method, but the binary log's client library does not, and its authenticator cannot be replaced.

**Fix.** The driver now logs in for every read of a binary log, and `BinlogConnection` sends the request on the driver's socket. A failover of
MariaDB 10.11 with such an account was `zero_loss`.

**Cost.** None on the write path.

**Test.** `MysqlConnectorTest.logReaderAnswersAnEd25519Challenge` failed without the fix. It uses a mock, because Debian's `mariadb-server-core` lacks the plug-in.
