# The coordinator excused an error with a machine failure of an earlier round

**Found by:** a reading of the code (by a model).

**Symptom.** After an agent had restarted in round 2, a crash loop or a missed deadline in round 5 got the cause `agent_lost`. A rerun
then replaced an attempt that had to rule out a yes.

**Cause.** The agents' fault counters are cumulative, and the coordinator took any count above 0 as evidence.

**Fix.** `RecentFaults` dates each counter's last change by round, and only those of the current round excuse an error. A coordinator
that adopts an attempt dates what it finds to round 1, so it may leave an excusable attempt unresolved.

**Test.** `AttemptPollTest.agentRestartExcusesOnlyAnErrorOrMissedDeadlineOfItsRound`.
