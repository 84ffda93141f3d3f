# A collected recording's name was not durable when the findings were deleted

**Found by:** a reading of the code (by a model).

**Symptom.** Not seen in a power cut. The download was synced before any agent's copy was deleted, which refutes the first suspicion.
Its rename to `recording` was not synced before `round-findings/` was deleted, and neither was the entry of a new output directory.

**Cause.** Both directory fsyncs were missing.

**Fix.** They were added.

**Test.** `AttemptDirectoryTest.installingARecordingSyncsTheAttemptsDirectory` observes the first fsync.
