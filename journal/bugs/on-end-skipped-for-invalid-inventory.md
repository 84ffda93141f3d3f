# `--on-end` did not run for a missing or invalid inventory

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** The command exited with 2, and no hook ran.

**Cause.** It read the inventory before it installed the exit listener.

**Fix.** It reads the inventory inside the guarded command.

**Test.** `MonitoringTest.endHookRunsAfterASignalAndARefusal`.
