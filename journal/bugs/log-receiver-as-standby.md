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

**Second attempt.** The slots in `pg_replslot` of a readable data directory now count like Patroni's: a logical slot shows a
subscriber, and a physical one may have a known receiver's name. A real logical slot `archive` was refused.
`findsReceiversAmongTheSlotsOfTheDataDirectory` failed without that. **Cost:** `*` beside such a slot is refused.

**No file shows the rest.** Two PostgreSQL 18 installations started from byte-identical copies of a primary's and a standby's data
directories, with equal SHA-256 sums over all files and `synchronous_standby_names = archive`. They differed only in which
process had `PGAPPNAME=archive` in its environment. Afterwards their configuration files were still identical, and neither had a
slot. Each took 20 writes, then 20 more while the standby's WAL sender was stopped, and then a kill and a promotion.

| `archive` is | Acknowledged | On the promoted standby | Lost |
|---|---|---|---|
| The standby | 20 | 20 | 0 |
| `pg_receivewal --synchronous` | 40 | 20 | 20 |

**Open** as `log-receiver-as-standby`. `synchronous_standby_names = archive` is the same file whether `archive` is a standby or a
receiver, so no rule on the files can tell them apart. It would take a statement from every user who names a standby, which is
the second option above. The report lists the user's names beside the nodes that they stood for.
`logReceiverWithAnArbitraryNameIsNoStandby` is expected to fail.

**Test.** `ConfigurationInspectorTest.refusesAFileWithoutQuotingSecrets` and `sharedPatroniNameStandsForOneStandby`.
