# A restore erased damage before anyone had read it

**Found by** reviews of the manual's caveats and of earlier fixes (by models). It had three forms: an existing cluster's `restore` hook, an application's rows on a
diverged MySQL or MariaDB node (`diverged-node-hides-application-damage`), and an application's rows on PostgreSQL.

**Symptom.** A node lacked rows, the restore rebuilt, copied or rewound it, and the trial said `zero_loss` without `damaged_node`.

**Cause.** Each adapter decided from the node's replication position which rows it must have. That works only for probes, whose identities are in the log, and only in an adapter's own restore.
An application commits in any order, and may retry a write on the new primary, so neither its sequence numbers nor a [replay](replay-reports-false-damage.md) show what precedes the fork.

**Fix.** The ledger does show that. The controller derives the required rows: those that the settled primary has, and that belong to an earlier round, or were sent before the fault and acknowledged
by the faulted primary's own process and term. `DamageCheck` reads the node, for every database alike, and reports required rows as missing only if the node's own rows prove that it is past them:

| The node has | Proof |
|---|---|
| A probe that a later primary acknowledged, or the last probe of the round | It follows the settled primary |
| A probe that the faulted primary acknowledged and the settled one lacks | It is past the fork |
| Another write of this round that the settled primary lacks, and every required probe | The same. Without the second condition, a node that lost the end of its log and then took writes would count |
| A later required probe of the same client, without `load.retries` | The gap precedes that probe |
| A later required row of the same application client, and every required probe | The same, if the node [cannot have stopped between two reordered commits](reordered-commit-false-damage.md). A real trial needed this row: under sync replication, the former primary had no write that its successor lacked |

A second read must confirm the result, because a read is no snapshot. No read counts that ends after the round's hook has started, because a reload brings rows in any order.

**Rejected.** Reading the application's rows and the position just before the fault would tell the system of the fault, and flush MyISAM tables. A snapshot from the previous restore
would miss the newest rows, which a power cut damages most. Positions would need a rule for each database, and a MySQL account on an existing cluster sees only a count.

**What no fix can cover** (`damage-without-evidence`). A node that is down until the hook starts it cannot be read, and starting a former primary ourselves would harm the cluster. The same goes for a node that the tool
rebuilds by itself. A diverged node without its last probes looks like one that lost the end of its log. An ack without an address may come from either primary.

**Cost.** Each restore of an existing cluster first reads the other nodes: their new rows and a count on SQL servers, and all rows on Redis. With an application, a PostgreSQL rewind runs `read` once more.

**Tests.** `SharedHistoryTest`, `ClusterOwnerTest.damageCountsOnlyIfItWasReadBeforeTheRestoreHook`, `ClusterHooksTest.damageOfAReplicaIsSavedBeforeTheRestoreHookMayRebuildIt`, `UserTableCopierTest.errantRowThatCollidesWithAnIgnoredInsertIsNoDamage` and
`PostgresqlRoundsTest.restoreReportsAnApplicationsMissingRowsBeforeItRewinds`.
