# An idle application with many clients still got `zero_loss`

**Found by** an independent tester (a model) of the fixes for applications.

**Symptom.** With 100 clients at 5 writes/s, a program rejected every write of the 8 s before the fault, and the trial said `zero_loss`.

**Cause.** The [rule](idle-application-gives-zero-loss.md) looked at each client's requests of the last 2 s, but at least at one. Here those spanned 20 s.

**Fix.** The rule counts the last requests of all clients together. Requests go round robin, so the markers show which client got the newest one. If they leave
several candidates, the rule must hold for each. Demanding it of every run of consecutive clients was rejected, because the previous round's outage would then count.

**Cost.** None measured.

**Test.** `ApplicationRulesTest.recentRequestsAreCountedAcrossClients`.
