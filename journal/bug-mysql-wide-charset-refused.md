# A MySQL with `character_set_server=utf16` is refused (open)

**Found by** an independent tester (a model) of the connectors.

**Symptom.** On an existing cluster, set-up ends with `Variable 'character_set_client' can't be set to the value of 'utf16'`, before any write.

**Cause.** MariaDB Connector/J 3.5.11 repeats the collation of the server's greeting in its handshake response, and no option changes that.

**Not attempted.** A fix must rewrite the greeting in every kind of socket: those of the load, of TLS and of the binary log.

**Test.** `MysqlConnectorTest.handshakeDoesNotRepeatAUtf16Collation` is expected to fail.
