# An existing MariaDB whose account uses ed25519 is refused (open)

**Found by** an independent tester (a model) of the connectors.

**Symptom.** Set-up ends with `unsupported authentication method: client_ed25519`, before any write.

**Cause.** The JDBC driver has that method, but the binary log's client library does not, and its authenticator cannot be replaced.

**Not attempted.** A fix needs a handshake of lossmeter's own, or a binary log request through the JDBC driver's internal classes. Debian's
`mariadb-server-core` lacks the plug-in, so CI could not test either on a real server.

**Test.** `MysqlConnectorTest.logReaderAnswersAnEd25519Challenge` is expected to fail.
