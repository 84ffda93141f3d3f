# Set-up tried `load.sql` with the administrator's session

**Found by** an independent tester (a model) of the connectors.

**Symptom.** On started MariaDB servers, a transaction that wrote to another schema passed set-up. Every write then failed, and
the trial was `insufficient_acks`.

**Cause.** The load's account had privileges on `lossmeter` only, and the trial run used the session that had run `setup`.

**Fix.** That account may change rows in every schema, and the transaction is tried in a new session of the load.

**Test.** `MysqlProcedureTest.setupTriesTheTransactionAsTheLoadRunsIt`.
