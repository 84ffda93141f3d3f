# Three more settings hid an earlier loss

**Finder.** An independent tester (a model) of the fixes to earlier findings.

**Symptom.** A later campaign got a `yes` after each of these changes: `failover.promotion` with two nodes; `load.on_timeout` after a loss of only an application's writes; and `both` to `cancel` after a killed campaign's loss. The last was a regression of `df113f61`.

**Cause.** Each setting was compared although it could not have repaired that loss.

**Fix.** The promotion rule is ignored with two nodes, and the probes' timeouts and retries for an application's own finding. `both` counts as `cancel`, as it does in a commit contract.

**Test.** Rows of `FingerprintTest`, and its `applicationsOwnLossIgnoresWhatTheProbesDoOnATimeout`.
