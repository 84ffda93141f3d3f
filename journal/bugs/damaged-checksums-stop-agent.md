# One flipped bit in an old attempt kept the agent from starting

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `MalformedInputException`, exit code 1, and no file name.
- **Cause.** `AttemptFiles` decoded `SHA256SUMS` strictly, outside the handler that isolates a damaged attempt.
- **Fix.** Invalid bytes only change the digest, so the agent starts and a fetch of that one recording fails.
- **Test.** `RecordingStoreTest.agentStartsBesideADamagedChecksumFile`.
