# A daemon could outlive a killed agent

**Found by:** a review of the journal (by a model).

**Symptom.** A server or tool that became a daemon after the agent's last sample kept running when the agent died.

**Cause.** The watchdog knew only the processes that a sample had found.

**Fix.** The agent also registers each tree's [tag](../process-supervision.md), and the watchdog kills every process that has one.

**Cost.** One more file for each such tree, and two scans of `/proc` after the agent's death.

**Test.** `ProcessTreeTest.watchdogEndsADaemonThatNoSampleHasSeen`.
