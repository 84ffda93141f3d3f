# The card named neither the pending attempts nor the finding

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** A report never said that its campaign was unsealed, said "no conclusive attempt for 4 of 300 planned trials" although each had one, and
  "The findings rule out a yes" named no finding.
- **Cause.** `ObstacleText` dropped every obstacle that more evidence removes once a yes was ruled out, also those that may hide a loss. One count
  covered both incomplete and pending trials.
- **Fix.** Unsealed and missing campaigns are always stated. Pending trials have their own sentence, which names their attempts. The card names each
  unresolved attempt with its reasons, and each failed calibration.
- **Test.** `ReportAgreementTest.everyFormatStatesTheSameResult`.
