# No page linked a continuation, or listed the kept rounds

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** The page of a continued attempt said that it keeps 16 rounds, listed none, and did not name the attempt that ran the others.
- **Cause.** The page listed `rounds`, which an invalid result does not have, and no view read the chains of attempts.
- **Fix.** The page lists the kept rounds. A campaign's report has a table of continuations, and each attempt's section links to the other. An
  attempt's own page links to that table: it is written before the continuation exists, and `verify` renders it from its own directory alone.
- **Test.** `ReportAgreementTest.linksInChromiumLeadToWhatTheyName`.
