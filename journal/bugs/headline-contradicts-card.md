# The headline of a clean night stated an unknown loss

- **Found by** an independent tester (a model) of the reports, in Chromium.
- **Symptom.** "lost an unknown number of acknowledged writes in 5,723 failovers" stood above "It lost nothing in 5,723 failovers".
- **Cause.** One attempt without an upper bound, such as a pending one, removed the bound of the whole sum, and the sentence attributed that sum to
  the conclusive rounds.
- **Fix.** The sentence gives the finished rounds their own count, and then the trials that are still to be collected and the invalid attempts whose
  loss is unknown. Rows read "0 lost in 14 failovers, unknown in 1 attempt". JSON and CSV still give no upper bound.
- **Test.** `ReportAgreementTest.everyFormatStatesTheSameResult`.
