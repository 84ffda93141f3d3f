# Reports cited line numbers that the capture did not have

**Found by** an independent tester (a model) of the manual.

**Symptom.** A report cited line 30 of a capture with 27 lines, in which each node's settings were one line.

**Cause.** The numbers were those of a temporary file with one node's settings.

**Fix.** A capture has one setting on each line, and the temporary file has each at the same line number.

**Cost.** Nodes with equal captured settings are resolved separately.

**Test.** The MySQL adapter's `CapturedFactsTest.promotionEnablesAFlagThatOnlyThePrimaryHas`.
