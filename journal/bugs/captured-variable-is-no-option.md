# A diagnostic variable made a capture unusable

**Finder.** An independent tester (a model) of the connectors, on `779ac274`.

**Symptom.** After `SET GLOBAL innodb_ft_aux_table` on MySQL or `profiling` on MariaDB, a trial refused the capture and named another setting.

**Cause.** Each changed variable became a `loose_` option, and these two are no options with a value. The tester assigned every other dynamic variable that does not concern replication, and those passed.

**Fix.** They are not captured.

**Test.** `CapturedFactsTest.diagnosticVariableThatIsNoOptionIsNotCaptured`.
