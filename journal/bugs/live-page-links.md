# The live page had a dead link, and lacked one

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** A trial's link to its campaign gave 404 until the campaign ended. After SIGTERM, the page did not link to the report.
- **Cause.** The server had no answer for a report that is not written yet, and the link depended on the state `complete` instead of on the file.
- **Fix.** That path serves the live page until the report exists. The link appears once the file exists and no coordinator runs.
- **Test.** `StatusPageTest.linksTheReportOfACampaignWithoutACoordinator`, `StatusPageTest.refreshKeepsTheSelectionAndTheFocus`.
