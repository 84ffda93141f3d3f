# An encrypted binary log could not be read

**Found by** an independent tester (a model) of the MySQL adapter.

**Symptom.** With `binlog_encryption=ON` on an existing cluster, the primary was killed and the trial ended `final_read_failed`.

**Cause.** `SHOW BINARY LOGS` counts a 512-byte encryption header that event positions omit, so the read never reached the end.

**Fix.** The header is subtracted from each file that the server lists as encrypted.

**Test.** `EncryptedBinlogTest`.
