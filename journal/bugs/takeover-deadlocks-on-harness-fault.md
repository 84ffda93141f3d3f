# A takeover during a ledger stall without a duration deadlocked

**Found by:** an independent tester (a model) of the core.

**Symptom.** The controller was killed while a harness fault stalled two ledger disks. A trial of 8 s hung for 678 s.

**Cause.** Only a controller ends such an effect, and the replacement did so after recovering the ledger's decisions, which needs those disks.

**Fix.** While that recovery lasts, it reverts every harness step that has a ledger node as a target or peer. A timeout on the agent would have left the stall until `failover.deadline`, and could end it early in a fault with later steps.

**Test.** `HarnessEffectsTest.replacementEndsALedgerStallBeforeItNeedsTheLedger`.
