# One server's postgresql.auto.conf overrode every node's files

Found by a reading of the code (by a model), and reproduced by a developer (a model).

**Symptom.** Three nodes had their own `postgresql.conf` with the same `data_directory`. Two set `synchronous_commit = local`, and
the `postgresql.auto.conf` on this machine set `on`. Two rounds of `one-way-partition` gave `zero_loss`. With an empty
`postgresql.auto.conf` for those two nodes, they lost 154 writes.

**Cause.** Every node read the file that it found, although only one server owns it. The same happened beside a shared
`postgresql.conf`, where the file also outlasted a node's own and gave all nodes one standby name.

**Fix.** These rules hold for an unlisted file that several nodes find. A listed one applies as the user states.

- A node's own `postgresql.auto.conf` replaces it.
- The nodes keep their standby names and upstreams, if those differ.
- Another parameter in which the nodes differ is refused by name, because nothing shows which node owns the file. So is a change
  of `fsync`, `synchronous_commit` or `synchronous_standby_names`, if the nodes have separate files.

**Cost.** Such a configuration needs a copy, or an empty file, for each node.

**Tests.** `ConfigurationInspectorTest`: `unlistedAlterSystemFileDoesNotHideADifferenceBetweenNodes`,
`unlistedAlterSystemFileDoesNotGiveEveryNodeOneName`, `unlistedAlterSystemFileDoesNotMakeOtherNodesSynchronous` and
`alterSystemFileOfANodeReplacesTheUnlistedSharedOne`. Each failed without the fix. The first case is now refused.

## A common file hid that the nodes are separate

Found by an independent tester (a model) of the recorded requests.

**Symptom.** With `common.conf` and a file for each node, the data directory's `synchronous_standby_names` reached every node. Two
rounds gave `zero_loss`, and 257 lost writes with empty files for the standbys.

**Cause.** Only a node's first server file, or its Patroni name, identified it. Patroni's unlisted `postgresql.base.conf` was not
checked at all.

**Fix.** All server files and the content of Patroni's identify a node. A `postgresql.base.conf` that several such nodes find is
refused if it changes one of the three parameters. A `postgresql.auto.conf` beside a `postgresql.conf` that is listed for several
nodes keeps the earlier rule, because the manual of 0.2.0 says that listing one file implies the other.

**Cost.** More configurations must list the file.

**Tests.** `commonFileDoesNotHideSeparateNodes` and `unlistedBaseFileDoesNotMakeOtherNodesSynchronous` failed without the fix.
`commonConfigurationFileImpliesItsSibling` guards the input of 0.2.0.

## The exception for a sibling was too wide

Found by a reading of the code (by a model), and reproduced by a developer (a model) in the inspection, which planned semi-sync.

**Symptom.** The `synchronous_standby_names` beside a shared `postgresql.conf` reached a node with a `postgresql.conf` of its own.
It also reached nodes with other files of their own if the shared file was listed in place, in one server's data directory.

**Fix.** Both are refused by the parameter's name. The exception remains for a pair that the user copied to a directory without
`PG_VERSION` and listed for several nodes: as in 0.2.0, that states that they all run both files.

**Cost.** These configurations must list the file, for all nodes or for each.

**Test.** Both cases of `siblingOfOneServerDoesNotMakeOtherNodesSynchronous` failed without the fix.
