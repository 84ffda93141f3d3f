# MySQL's password policy options were refused

**Found by** an independent tester (a model) of the connectors.

**Symptom.** A file with `password_history` was refused for an option `password`, which it did not have. Version 0.2.0 ran it.

**Cause.** `mysqld --print-defaults` prints every such option as `--password=*****`, and an unknown reserved name is no longer dropped.

**Fix.** The masked arguments take their names from the file's lines.

**Test.** `MysqlInspectionTest.loadablePluginsAndPasswordPoliciesAreDropped`.
