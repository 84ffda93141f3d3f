# The restore ended the downtime of a round that never recovered

**Found by** an independent tester (a model) of the clients' record.

**Symptom.** A new primary without a replica acknowledged nothing until the round's read. The report gave that round 52.6 s of downtime,
and the trial's last round, with the same fault, "never resumed".

**Cause.** Acks that followed lossmeter's own restore closed the round's outage.

**Fix.** Only acks before the round's read end its outage. Both rounds now show "never resumed".

**Cost.** None.

**Test.** `DiagnosisTest.acksAfterTheReadDoNotEndTheRoundsOutage`, which failed without the fix.
