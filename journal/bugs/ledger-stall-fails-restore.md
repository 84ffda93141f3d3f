# A stalled ledger failed a healthy restore

**Found by:** an independent tester (a model) of the failures of the harness.

**Symptom.** The ledger nodes were paused for 135 s during a MySQL restore, within `ledger.quorum_timeout`. The round was `restore_failed`, which ruled out a yes.

**Cause.** The restore waited for the ledger to decide its observations, inside its own timeout.

**Fix.** It waits for those decisions after the timed part, and before its result is decided.

**Test.** `SilentMachineTest.stalledLedgerFailsNoRestore`.
