# Disk steps on a Sentinel were accepted, and then failed in every round

- **Found by** an independent tester (a model) of the core.
- **Symptom.** `power-cut`, `disk-stall` or `disk-full` on `failover-manager` gave `fault_missed` or `harness_failed`.
- **Cause.** The check before a trial looked only at steps on database nodes, and only those get a disk image.
- **Fix.** Such a step on any failover tool other than the built-in manager is refused before the trial.
- **Test.** `SentinelFaultsTest.refusesDiskActionOnASentinel`.
