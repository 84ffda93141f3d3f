# A failover tool's `super_read_only` failed every restore

**Found by** an independent tester (a model) of the connectors.

**Symptom.** A tool demoted the former MySQL primary with `super_read_only`. The restore was retried for 151 s, and the trial ended with
`restore_failed`.

**Cause.** A restore and the step `apply-stall` write to the node as the administrator, which that variable forbids.

**Fix.** Both turn it off for their writes, and on again afterwards. `read_only` stays on. If the tool sets it again meanwhile, the restore fails and
is repeated.

**Tests.** `UserTableCopierTest.rewindCopiesAToolsTableDespiteItsSuperReadOnly`.
