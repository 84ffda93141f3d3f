# The bar with an unresolved attempt opened another one

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** The unresolved attempt was 24th of 25, read "0 to 0 (exact)", and was not called unresolved.
- **Cause.** Attempts and rounds were ordered by bounds and verdict. An anomaly leaves the bounds at 0, and invalid attempts preceded inconclusive
  ones.
- **Fix.** After losses, unresolved attempts and rounds come first. Each states its reasons, and its bounds are not called exact.
- **Test.** `ReportAgreementTest.linksInChromiumLeadToWhatTheyName`, `ReportAgreementTest.unresolvedAttemptPrecedesAnInvalidOne`.
