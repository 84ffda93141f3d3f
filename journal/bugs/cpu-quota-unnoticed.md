# Admission did not notice an exhausted CPU quota

**Found by** a review of the manual's caveats.

**Symptom.** In a container with a CPU quota on a larger host, trials that used more than their estimates exhausted the quota, and further ones still started.

**Cause.** The agent reported only `/proc/stat` for its allowed cores, which in such a container are all of the host's.

**Fix.** It also reports the lowest quota of its cgroup and that cgroup's ancestors, with its use, under both cgroup versions. Each sample takes the larger of the two shares.

**Test.** `MeasuredAdmissionTest.staysWithinTheCpuQuotaOfAContainerOnAnIdleHost` fails without the fix. `CpuQuotaTest` reads handwritten cgroup files. No real container was tried.

**Cost.** A few small reads in each heartbeat.
