# One server's mysqld-auto.cnf made every node semi-sync

Found by an independent tester (a model). It is the MySQL instance of [this bug](shared-alter-system-file.md).

**Symptom.** Three nodes had their own `my.cnf` with the same `datadir`, and only this machine had persisted the semi-sync source flag.
Two rounds gave `zero_loss`. With an empty `mysqld-auto.cnf` for the other nodes, they lost 264 writes.

**Cause.** Every node read the unlisted file, which was refused only if the nodes' own lines differed.

**Fix.** If nodes with different server files find the same file, and it changes a durability variable or `read_only` of one that
does not list it, it is refused by the variable's name. Nothing shows which node owns it.

**Cost.** Such a configuration needs a copy, or an empty file, for each node. Its inspection resolves each node's options twice more.

**Test.** `MysqlInspectionTest.unlistedPersistedVariablesDoNotMakeOtherNodesSemiSync` failed without the fix.

## Nodes that differ only by `group_suffix`

An independent tester (a model) got the same false `zero_loss` with one `my.cnf` and a `[mysqld_dbN]` group per node; the control lost 249 writes.
The check compared only the nodes' files. It now also compares `group_suffix`, at the same cost for those configurations.
`unlistedPersistedVariablesDoNotMakeOtherGroupsSemiSync` failed without the fix, and the tester's case is now refused.
