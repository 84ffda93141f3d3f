# `--resume` accepted a local campaign's backup from before a loss

**Found by:** a reading of the journal (by a model), and reproduced on real processes.

**Symptom.** A campaign without an inventory ended with a loss. Its directory was replaced by an earlier backup, and `--resume`
continued without that loss.

**Cause.** Only agents kept the list of findings, and a local agent's files are part of the output directory.

**Fix.** The coordinator also stores the marker in `$XDG_STATE_HOME/lossmeter`, once it has a finding. `--resume` refuses, and names
the attempt and its count.

**Cost.** One small file for each campaign with a finding, which is never deleted.

**Limit.** Another machine or account has no such file. If it cannot be written, the campaign says so and continues. `report` on a
backup describes the time of the backup.

**Test.** `LocalCampaignTest.backupFromBeforeALossIsNotResumed`.
