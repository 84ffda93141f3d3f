# A later reboot excused a missed failover

**Found by:** an independent tester (a model) of the fleet.

**Symptom.** With `requires_failover: false`, the machine rebooted after `failover.deadline` had expired without a primary. The round was repeated, and the answer was "yes".

**Cause.** The controller recorded `deadline_expired` even on a lost machine, so the rules excused it in every disturbed round. Only a delay of the abort protected the finding, and a replacement skipped it.

**Fix.** `FailoverDeadlines` records the event only if the controller ran and the machines [answered throughout](../repeat-instead-of-excuse.md), and nothing excuses it.
It also stays in a round that is read, [unless the failover was only late](pause-erases-missed-failover.md).

**Cost.** A `deadline_expired` of 0.4.0 that a lost machine had caused is now unresolved.

**Tests.** `RecordedFindingsTest.restartExcusesNoMissedFailover`, and `TwinScenarioTest.restartAfterAMissedFailoverKeepsItsRoundUnresolved`.
