# A MySQL with `character_set_server=utf16` was refused

**Found by** an independent tester (a model) of the connectors.

**Symptom.** On an existing cluster, set-up ended with `Variable 'character_set_client' can't be set to the value of 'utf16'`, before any write.

**Cause.** MariaDB Connector/J 3.5.11 repeats the collation of the server's greeting in its handshake response, and no option changes that.

**Fix.** The greeting is always plain text, and the driver gets every socket from one factory. That factory replaces a wide collation in the greeting, which
covers the load, TLS and the binary log at once. Other collations stay, so that ordinary sessions are unchanged.

**Tests.** `MysqlConnectorTest.handshakeDoesNotRepeatAUtf16Collation`, and `AttachedChangesTest` on real servers.
