# A process that exited during a power cut failed the step

**Found by** CI: one trial of `cluster-power-cut` on PostgreSQL failed after 176 s instead of 26, and the log kept only the first line of its output.

**Symptom.** The trial was invalid, with "the processes did not stop within 3s". No count was wrong. [The volume's journal](../fuse-volume.md) has an earlier
case, which we had blamed on a lack of cores.

**Cause.** A backend maps a file on the volume, and its exit sends that file's modification time. Without power, the request waits in state `S`. The
kernel drops every signal to an exiting process, so SIGSTOP was neither effective nor pending. The failed step then recorded no effect, and nothing
continued the other processes. The trial waited 30 s for their recovery and about 35 s in each of three waits for a primary.

**Fix.** A thread with `PF_EXITING`, or with a pending SIGKILL, counts as stopped. A signal's effect is recorded also if the step fails, so a heal continues its targets.

| Attempt to reproduce it, on 6 cores | Result |
|---|---|
| 68 trials, 5 to 9 at once | None failed |
| 12 trials beside 12 busy loops | 6 failed, after up to 213 s. This looked like the cause, but was [another one](slow-power-cut.md) |
| 342 cuts of only the standbys, 19 in each trial | No long wait. We suspected the restart, because its 120 s and the 30 s deadline also give 176 s |
| 114 cuts of all nodes, with reconnecting clients | 8 failed. Each had one backend in `fuse_vma_close`, by `/proc/PID/stack`. With the fix, 0 of 114 |
| CI's trial, with `pgbench --connect` during the cut | 2 of 5 failed, after 163 and 164 s. With the fix, 0 of 6 |

Overload was ruled out by the time of the whole test class: its other nine tests had taken 207 s, about their time on an idle machine.

**Tests.** `OsProcessesTest.stopSucceedsWhileAnExitWaitsForADiskWithoutPower` and `FailedStopTest`.
