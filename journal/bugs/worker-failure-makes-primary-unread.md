# A killed or paused worker left a round with two promotions unresolved

**Found by:** an independent tester (a model) of the core.

**Symptom.** On safe MariaDB, a worker was killed at the first of two promotions. The round was `unread_primary` and unresolved.

**Cause.** A read needs every worker's checkpoint, and a replaced primary cannot be read again. Nothing recorded why the read was missing.

**Fix.** While an intermediate read is pending, the controller asks the workers and the machines. If one does not answer and the primary is replaced unread, the round lists it in `blocked_reads`,
and is uncovered. It then counts as a loss in the bound.

**Tests.** `IntermediateReadsTest.recordsWhetherTheHarnessKeptAReplacedPrimaryFromBeingRead` and `StallRulesTest.blockedReadExplainsAnUnreadPrimary`.
