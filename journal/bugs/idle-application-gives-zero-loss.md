# An application that had stopped writing got `zero_loss`

**Found by** an independent tester (a model) of applications and failover tools.

**Symptom.** An unsafe program acknowledged its first 25 or so writes, and rejected the next 2,000. All four trials said `zero_loss`, and the
campaigns said `yes`.

**Cause.** The rule accepted one ack at any time in the round before the fault.

**Fix.** By the first step's marker, the program must have acknowledged half of the writes that were requested in the last 2 s. A share of the whole
window would miss a program that stopped shortly before the fault. A marker omits the open writes, so a program that hangs would still show old acks
as its last ones. The rule therefore counts back from the last request, which it derives from the window's marker and the rate. The probes' 90% would
refuse a program whose commits take over 200 ms.

**Cost.** A program that needs over a second for each write, or rejects most of them, gets no clean round. A stored round of such a program becomes
inconclusive.

**Tests.** `ApplicationRulesTest.applicationMustStillCommitAtTheFault` and `openWritesCountOnlyIfTheyWereRequestedBeforeTheStep`.
