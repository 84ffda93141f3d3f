# MySQL's messages carried statements and option values into the output

**Found by** an independent tester (a model) of the connectors, and a reading of the journal (by a model).

**Symptom.** A replica failed to apply a statement of `load.sql`. The statement, with its literals, reached the terminal, the
recording and the report. The refusal of a server option quoted its invalid value, and its cause held every option.

**Cause.** The servers' messages were passed on whole.

**Fix.** An applier's error is given by its number. A refusal names the option and its line, and has no cause.

A second tester (a model) saw that `\s--` in a password made its tail an unknown option, whose name was printed. So did ` --` before
a comment. `OptionFiles` now decodes the line before it decides where a value ends (`MysqlInspectionTest.isolatedLinesAreDroppedWhole`).

**Tests.** `AttachedSetupTest.conflictOnOneReplicaIsRefusedBeforeAnyWrite`, `MysqlInspectionTest.refusalQuotesNoValue`.
