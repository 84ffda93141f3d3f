# A fault split its profile into variants

**Found by** an independent tester (a model) of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| "Variant 1: yes" for a profile that lost writes under a `change-setting` step | The step is noted in the servers' settings, which decide pooling | The summary omits these notes, also for stored recordings |
| A PostgreSQL profile with faults of one and of several rounds could never reach "yes" | Only rounds added `wal_log_hints` | The digest omits that change, which serves only the restore |

No other required change depends on the fault. Two differences remain, because the servers then really differ: MySQL nodes with different semi-sync
options, of which one round tests only the first primary, and a step on `synchronous_standby_names`, which turns off lossmeter's own updates of that setting.

**Cost.** None. Adding `wal_log_hints` to every trial was tried first, and rightly failed `PostgresqlDifferentialTest`.

**Tests.** `ServerPoolingTest` and `ConfigurationInspectorTest.poolingKeyDoesNotDependOnTheRoundCount`, which failed without the fixes. The tester's scripts pass.

## A fault's other settings split its profile

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With `faults: [none, kill-9]` and a short `failover.settle_time`, the baseline lost writes, and "variant 2" got "yes".

**Cause.** That time is raised except for `none`, and MySQL's `replication.*` can depend on `fault.count`. Pooling took different
settings outside `fault` for unrelated plans, each with only its own faults.

**Fix.** All settings of one profile in one campaign are one plan, which also includes any campaign that has one of them. Rows with
different settings keep separate bounds.

**Rejected.** Comparing the campaigns' whole sets of settings: a night with fewer faults would ignore an earlier night's loss.

**Across nights.** The tester showed the same "yes" with the two faults on separate nights. Plans are now compared with the raised
time (`CampaignMigrationTest.faultNoneSplitsNoProfileAcrossCampaigns`). MySQL nodes with different semi-sync options still form
variants if no night ran both one and several rounds, but [a loss counts against each](observed-replication-splits-plan.md).

**A regression.** `verify` then failed for such a campaign of 0.2.0, because it compared the published variants with the merged
profile. That check now uses the earlier split.

**Tests.** `PoolingTest.faultThatChangesOtherSettingsSplitsNoProfile`, which failed without the fix, and
`CampaignMigrationTest.mergesTheVariantsOfAProfileThatTheFaultNoneHadSplit`, whose campaign failed `verify` before.

## Stored campaigns stayed split

**Found by** an independent tester (a model), as a lead. A PostgreSQL 18 campaign of version 0.2.0, with faults of one and two rounds,
still gave two variants.

**Cause.** Pooling used the digest that the recording stores.

**Fix.** It computes the digest again from the recorded lines and changes. That campaign now has one profile, and `verify` passes and
names the correction.

**Cost.** One more hash per node and attempt.

**Test.** `ServerPoolingTest.storedDigestDoesNotSplitAProfileByRoundCount`, which failed without the fix.
