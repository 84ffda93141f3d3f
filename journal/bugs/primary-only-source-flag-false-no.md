# A safe MySQL cluster got `no` from its capture

**Found by** an independent tester (a model) of the manual.

**Symptom.** The cluster had the semi-sync source flag only on its primary. Despite `failover.toggle_semi_sync`, the promoted node ran async, and round 2 lost 138 writes.

**Cause.** A promotion restored the node's own captured value, which is off on a replica.

**Fix.** With that setting, every node gets the captured primary's flag at its promotion. Without it, the built-in manager refuses such a capture, and names the setting.

**Cost.** None.

**Test.** The MySQL adapter's `CapturedFactsTest.promotionEnablesAFlagThatOnlyThePrimaryHas`.
