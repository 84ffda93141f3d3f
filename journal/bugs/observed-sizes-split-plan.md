# A loss missed the same servers under other observed settings

**Found by** an independent tester (a model) of pooling.

**Symptom.** `innodb_buffer_pool_size` in `my.cnf` was edited during a night, and a later trial lost about 100 writes on the new file.
The next night ran that file and was clean. The pool gave "not yet", "no" and "yes" at `--bound 96%`.

**Cause.** [An earlier fix](observed-replication-splits-plan.md) removed only the observed replication from the comparison of plans.
These recorded settings also come from the servers:

| Setting | Observed with |
|---|---|
| `database.sizes`, `database.unread_files`, `replication.*`, the defaults of `load.writes_per_commit` and `load.client_skew` | Server files, an existing cluster or `database.settings` |
| `failover.detection_timeout`, `deadline`, `settle_time` | Server files under Sentinel or Patroni |
| `fault.steps` | A preset that uses any of them |

The other settings are stated, constant, or sized by the coordinator's cores. Stating a `replication.*` value that the servers already
had also split the plan, because it changed `replication.requested`. An uncovered round was shared only between identical settings.

**Fix.** Plans are compared without the observed settings, and match by their requested or their observed replication. Between
such settings, an uncovered round counts in the bounds of the same fault type. The pool now gives "not yet", "no" and "not yet".

**Cost.** A recording does not show whether a timeout was stated or read. With server files under Sentinel or Patroni, a loss therefore
also blocks other stated timeouts, unless the servers' reported settings differ.

**Tests.** In `CampaignPoolTest`, eight cases failed without the fix, in `findingCountsAgainstTheSameServersUnderOtherPlanningObservations`,
`timeoutsThatAToolsFileMayDecideDoNotSeparatePlans`, `onlyStatedServerSettingsSeparatePlans` and
`lossCountsAgainstTheSameServersIfTheirReplicationIsLaterStated`.
