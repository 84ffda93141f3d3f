# A clean variant's card listed another variant's losses

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** After a profile's settings changed, both variants had the same "Since the previous campaign".
- **Cause.** Changes were computed and selected by the profile's name.
- **Fix.** Each variant is compared with itself, or with what it replaced. One that the latest campaign did not run says so. An entry of `changes` has
  an optional `variant`.
- **Test.** `ReportAgreementTest.everyFormatStatesTheSameResult`.
