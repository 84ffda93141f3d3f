# A machine that returned after its campaign blocked the next one

**Found by:** an independent tester (a model) of campaigns.

**Symptom.** The controller's agent was restarted after the campaign had ended. Every later run was refused for at least 11 minutes,
because that agent still ran the attempt.

**Cause.** The resumed controller waited for a ledger that no longer existed, and its own status polls renewed the lease.

**Fix.** After an agent's restart, polls do not renew the lease while the controller reports the set-up phase, which it leaves once it
has read the ledger. The attempt stops after 60 s.

**Test.** `AttemptEndTest.pollsDoNotKeepAResumedAttemptWhoseControllerReachesNoLedger`.
