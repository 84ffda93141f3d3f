# `verify` and `status` missed an unlisted recording

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** With `campaign.json` from a backup, `verify` passed if `trials/` was a symbolic link or the recording lacked `SHA256SUMS`.
`status` never showed an unlisted recording, and `--resume` overwrote one that lacked both `SHA256SUMS` and `result.json`.

**Cause.** The search did not follow links, and took only a directory with `SHA256SUMS` for a recording.

**Fix.** It follows links, refuses a dangling one, and takes any `recording` or `result.json` as evidence. The coordinator stages every
recording and renames it, so a partial one always means damage. `status` counts an intact unlisted recording. `--resume` also refuses a
renamed copy of an attempt, and one of another campaign.

**Test.** `VerificationTest.detectsUnlistedRecordingBehindSymbolicLink`, `.detectsUnlistedRecordingThatIsIncomplete` and
`UnfinishedCampaignTest.recordingThatCampaignJsonOmitsIsCountedOrRefused`.
