# Admission did not notice an exhausted CPU quota

**Found by** a review of the manual's caveats.

**Symptom.** In a container with a CPU quota on a larger host, trials that used more than their estimates exhausted the quota, and further ones still started.

**Cause.** The agent reported only `/proc/stat` for its allowed cores, which in such a container are all of the host's.

**Fix.** It also reports the lowest quota of its cgroup and that cgroup's ancestors, with its use, under both cgroup versions. Each sample takes the larger of the two shares.

**Test.** `MeasuredAdmissionTest.staysWithinTheCpuQuotaOfAContainerOnAnIdleHost` fails without the fix. `CpuQuotaTest` reads handwritten cgroup files.

**On a real cgroup** of version 1, a busy process with a quota of half a core measured 0.5 cores and a used share of 0.997. An agent with a quota of one core then offered four, on two that were free.
Of four `kill-9` trials at 10,000 writes/s, it got two at once and then one at a time. It was throttled in 54% of the periods, and all 16 rounds were `zero_loss`. Version 2 was tested only on handwritten files.

**Cost.** A few small reads in each heartbeat.
