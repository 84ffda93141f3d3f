# One more clean round raised the trials needed

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** "Needs 129 more trials" became 183.
- **Cause.** The forecast expects further trials to resemble those so far, and took an interrupted trial of one round for a typical one.
- **Fix.** Only finished trials give the typical length, also for the nights needed. All clean rounds still count as evidence.
- **Test.** `ReportAgreementTest.cleanRoundsOfAnInterruptedTrialDoNotRaiseTheNeed`.
