# An existing MySQL cluster got no pooled "yes" after enabling semi-sync

**Found by** an independent tester (a model) of pooling.

**Symptom.** An existing MariaDB cluster without the source flag lost about 100 writes. With the flag, the next night was clean. The pool
gave "no" and "not yet", and did not say which finding ruled out the "yes".

**Cause.** An existing node's report omits the semi-sync flags, which may follow its role. Both nights therefore had equal servers, and
since [plans ignore the observed replication](observed-replication-splits-plan.md), the loss counted against both.

**Fix.** The nodes of an async cluster report each flag that was off on all of them at set-up. No choice of primary made those servers
wait, so they differ from the repaired ones. The pool now gives "no" and "yes". A blocked answer names the variant that blocks it.

**Rejected.** Separating the nights by their observed replication: if only some nodes have the flag, an unchanged cluster is semi-sync
on one night and async on the next.

**Cost.** A loss on a cluster in which some nodes had each flag still blocks the repaired one, as does one that 0.2.0 recorded in a pool
of that build's nights. Omit that night from the report.

**Tests.** `AttachedMysqlTest.reportsOnlyASemiSyncFlagThatIsOffOnEveryNode` and `CampaignPoolTest.namesTheVariantWhoseFindingRulesOutAYes`
failed without the fix.
