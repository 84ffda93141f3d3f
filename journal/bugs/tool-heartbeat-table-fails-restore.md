# A rewind skipped the rows of a failover tool's own table

**Found by** an independent tester (a model) of the connectors.

**Symptom.** A tool kept a heartbeat row for each server. After a rewind, the node's applier stopped with error 1032, and the trial ended with
`restore_failed`.

**Cause.** A rewind skips transactions, and copied other tables than the probes' only in a trial with an application.

**Fix.** It copies them whenever the primary has one.

**Tests.** `UserTableCopierTest.rewindCopiesAToolsTableDespiteItsSuperReadOnly`.
