# A stopped built-in manager leaves an unresolved round

**Found by** an independent tester (a model) of the core, who noted that it may be intended.

**Symptom.** SIGSTOP to the built-in manager for longer than `failover.deadline` gave `no_primary`, which rules out a "yes".

**Result.** Not changed. The manager is the failover tool under test, and a tool that hangs while its machine works is a missed failover. The same signal is how the
[sweep](../failure-sweep.md), the twin runs and [an earlier find](later-reboot-excuses-missed-failover.md) cause that finding, and each requires it to stay unresolved.
A pause of the manager's whole machine is silence, and restarts the deadline.
