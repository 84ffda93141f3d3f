# `database.settings.language` could name a directory

**Found by** an independent tester (a model).

**Symptom.** MariaDB's old name for `lc_messages_dir` was accepted with a relative path.

**Cause and fix.** The reserved names lacked it. They now include every path option that is dropped from a file.

**Test.** `MysqlSettingsTest.unsupportedSettingIsRefusedByName`.
