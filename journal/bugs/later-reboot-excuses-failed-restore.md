# A later reboot turned a failed restore into zero loss

**Found by:** an independent tester (a model) of the fleet.

**Symptom.** Replication was down after round 1, and the machine rebooted during the seal. Round 1 was kept as `zero_loss`, and the answer was "yes".

**Cause.** The replacement controller dated the reboot from the last checkpoint, so it overlapped the failure and excused it. A replacement could also repeat the failed operation,
and a stop request dropped a failed check of replication.

**Fix.** A failure is [recorded only if the machines answered](../repeat-instead-of-excuse.md), and the ledger decides it. No machine's failure excuses it. That includes the final read.

**Cost.** Every `rounds_failure` of 0.4.0 that a machine's failure had excused is now unresolved.

**Tests.** `EarlyEndRulesTest.noFailureOfAMachineExplainsARecordedFailure`, `RecordedFindingsTest`, and `TwinScenarioTest.restartAfterAFailedRestoreKeepsItsRoundUnresolved`.
