# The live page dropped the selection, and noticed a frozen server late

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** Each refresh dropped the selection and the focus. With a frozen server, "signal timed out" appeared after 32 s.
- **Cause.** The script replaced the whole content, and warned only when its request's timeout expired.
- **Fix.** It updates nodes and text in place. A timer shows a plain warning after 4 s, and the request continues, because a large campaign's status
  may be slow.
- **Test.** `StatusPageTest.refreshKeepsTheSelectionAndTheFocus`, `StatusPageTest.frozenServerIsReportedWhileItsRequestIsOpen`.
