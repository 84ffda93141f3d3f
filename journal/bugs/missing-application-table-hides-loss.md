# A new primary without the application's table made a total loss `invalid`

**Found by** an independent tester (a model) of the connectors.

**Symptom.** A wiped replica was promoted. Without an application the trial said `loss`, and with one `final_read_failed`, without counts.

**Cause.** Every error of the application's `read` failed the whole read.

**Fix.** The query has succeeded at set-up, so an undefined table, schema, database or function now means that the node has no rows.

**Tests.** The last case of `UserTableCopierTest.restoreReportsTheApplicationsMissingRowsBeforeItCopiesThem`.
