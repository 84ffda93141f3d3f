# Running findings kept a proof that a later read refuted

**Found by** the campaign simulation: seed 40,002,164 broke `RUNNING_FINDINGS_AGREE_WITH_HISTORY`.

**Symptom.** `status` showed round 1 with bounds of 205 to 205, and the result had 205 to 325.

**Cause.** A restarted primary was verified by its own rows in a linear log. Those rows disappeared in round 3, which refutes that proof. The running
checker judged old rounds again only if a row returned or was duplicated.

**Fix.** It also does so if a row disappears. That is an anomaly, so ordinary rounds cost no more. It then takes the latest rounds from that
judgment too: in seed 40,004,209, their window had omitted the writes that an earlier round lost, and so took an undecided read for an anomaly.

**Test.** `RunningFindingsTest.rowOfTheFirstRoundThatDisappearsMuchLaterIsLostThen`.
