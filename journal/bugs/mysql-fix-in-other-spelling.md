# A suggested MySQL fix did not replace the setting that it corrects

**Found by** a reading of a report's "Test the fix" command (by a model).

**Symptom.** With `database.settings.rpl_semi_sync_source_timeout=1000` on MariaDB, the fix added
`rpl_semi_sync_master_timeout`. Both name one variable, and the old value came last.

**Fix.** A fix uses the spelling that the trial's settings have.

**Test.** `MysqlSettingsTest.suggestedFixReplacesASettingInItsStatedSpelling`.
