# `reproduce --unset` refused a single server setting

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** `--unset database.settings.appendonly` exited with 2.

**Cause.** The trial's template holds all of `database.settings` as one value.

**Fix.** `--unset` removes the name from that value.

**Test.** `TrialTemplateTest.unsetRemovesOneServerSetting`.
