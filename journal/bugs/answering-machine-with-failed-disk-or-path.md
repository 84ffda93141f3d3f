# A machine's disk or path failed, and the database was blamed

**Found by** an independent tester (a model) of the core, as three finds. Each left an unresolved round in a safe campaign, which ruled out a "yes".

| Find | Trigger | Result |
|---|---|---|
| `failed-disk-rules-out-yes` | The file system of the trial's machine turns read-only | `restore_failed`, and an attempt without a cause, which counted as a second unresolved round |
| `stalled-disk-rules-out-yes` | It is frozen for 30 s during a failover | `no_primary` |
| `partial-partition-rules-out-yes` | Two machines of a spread trial cannot reach each other | `no_primary` or `restore_failed` |

**Cause.** The controller's probe only read the agent's clock, so such a machine [counted as answering](../repeat-instead-of-excuse.md).

**Fix.** The probe has the agent overwrite one block, and connect to the attempt's other needed agents (`MachineHealth`). An outage of 2 s is silence, so the operation is repeated. One of 90 s is a lost machine.
A failed write counts as a full disk. The rules are unchanged. This first version [excused too much](unrelated-outage-excuses-missed-failover.md).

| Option that lost | Why |
|---|---|
| Sync the probe's write | On ext4 that commits the database's writes too, which would hide what a real power cut loses. The write uses direct I/O instead |
| A new kind of fault for a failed disk | It would change the format. The result says "disk was full", and the agent's log has the error |
| Count a peer that was never reachable | A firewall between two agents' ports would then repeat every failed operation |

**What remains.** The probe does not see a device that stalls only its flushes, or a partition of only the trial's ports.

**Cost.** Each second, one direct write per trial and machine, and one connection for each ordered pair of a spread trial's machines. One more open file per trial. None of that was measured.

**Checked.** The three scripts now end with "yes", in one run each. So does a partition of two replicas for 200 s. No real run reached the limit of 90 s.

**Tests.** `MachineHealthTest`, and `SilentMachineTest.restoreFailsOnlyWhileTheDisksAndPathsOfItsMachinesWork`.
