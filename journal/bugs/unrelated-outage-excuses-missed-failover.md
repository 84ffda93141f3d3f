# An unrelated or recurring outage excused a missed failover

**Found by** an independent tester (a model) of the [probes of disks and paths](answering-machine-with-failed-disk-or-path.md), as two regressions. In both, the manager hung for longer than `failover.deadline`, and the answer was a false "yes".

| Find | Trigger | Result |
|---|---|---|
| `unrelated-disk-stall-excuses-missed-failover` | The disk of a worker's machine stalls for 3.5 s in every 10.5 s | No deadline expires |
| `unused-path-erases-missed-failover` | The machines of a worker and the manager cannot reach each other | The attempt ends after 90 s without a finding |

**Cause.** Every disk and every pair of machines counted, and each outage restarted the deadline, or repeated a failed operation, without a limit.

**Fix.**
- A stalled disk is silence only on a machine of the system under test. Only the paths between that system's processes are probed, as its topology lists them.
- A silent machine with only workers and ledger nodes restarts no deadline, unless the cluster is an existing one. It still repeats a read or restore, which need the workers.
- At most two outages or stops of the controller restart one deadline or operation (`RestartLimit`). Failed probes within 3 s of each other are one outage, for up to 2 minutes.

Extending the deadline by each outage lost as an option: a failover tool may have to start again after an outage, and a restore has no clock to extend.

**Cost.** A third outage during one deadline or operation can leave an unresolved round in a safe cluster. So can a restore that fails because of a worker's stalled disk or its path to a node, as before the probes.

**What remains.** A tool that hangs is still excused by up to two outages of its own cluster's machines, for three deadlines plus the outages. A lost machine ends the attempt without the deadlines that had not expired.
A replacement controller starts with a new limit.

**Checked.** On real processes, in one run each: both scripts end with an unresolved round, and the three scripts of the earlier fix still end with "yes".

**Tests.** In `SilentMachineTest`: `outageOfAWorkersMachineRestartsNoDeadline`, `onlyPathsWithinTheSystemUnderTestAreProbed`, `recurringOutagesRestartADeadlineOnlyTwice` and `recurringDiskStallsHideNoFailedRestore`. All six cases failed before the fix.
