# A log receiver's name stood for a standby

Found by a comparison with hand-started clusters (by a model).

**Symptom.** With `synchronous_standby_names = 'barman, *'` and `pg_receivewal --synchronous`, a hand-started cluster lost 43 of
58 writes, while its trial gave `zero_loss`.

**Cause.** A name that no node's files claim stood for the next standby. A Patroni `name` in a shared file claimed all nodes.

| Option for an unclaimed name | Result |
|---|---|
| Let it match nothing | `*` then makes a standby synchronous: the same false `zero_loss` |
| Refuse it until a new setting maps it | Refuses the usual shared file with `FIRST 1 (db2, db3)` |
| Refuse it where the files show that it may be no standby | Chosen |

**Fix.** A name is refused if it is a known receiver's or a permanent slot's, or if there are more such names than unnamed
nodes. `*` is refused if an archive command or a permanent slot shows a receiver. A shared Patroni name claims no node.

**Open** as `log-receiver-as-standby`. `synchronous_standby_names = archive` is the same file whether `archive` is a standby or a
receiver, so no rule on the files can tell them apart. It would take a statement from every user who names a standby, which is
the second option above. The report lists the user's names beside the nodes that they stood for.
`logReceiverWithAnArbitraryNameIsNoStandby` is expected to fail.

**Test.** `ConfigurationInspectorTest.refusesAFileWithoutQuotingSecrets` and `sharedPatroniNameStandsForOneStandby`.
