# A paused primary counted as a missed failover

**Found by** the campaign simulation: seed 40,000,910, which had guided no fix.

**Symptom.** A safe trial's machine paused after its last failover, resumed, and was then lost. The attempt ended with `no_primary`
and no cause, which rules out "yes".

**Cause.** A failure is dated from the last poll that its agent answered. That poll preceded the primary's first reply after the pause by 3 ms,
so the cluster seemed to have had no primary at the deadline, which no later failure excuses.

**Fix.** A primary that is next seen in the same promotion, and alone, was only silent.

**Test.** `HarnessFailureRulesTest.silenceOfAPrimaryThatKeepsItsRoleIsNoMissedFailover`.
