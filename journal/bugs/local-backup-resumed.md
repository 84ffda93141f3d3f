# `--resume` accepted a local campaign's backup from before a loss

**Found by:** a reading of the journal (by a model), and reproduced on real processes.

**Symptom.** A campaign without an inventory ended with a loss. Its directory was replaced by an earlier backup, and `--resume`
continued without that loss.

**Cause.** Only agents kept the list of findings, and a local agent's files are part of the output directory.

**Fix.** The coordinator also stores the marker in `$XDG_STATE_HOME/lossmeter`, once it has a finding. `--resume` refuses, and names
the attempt and its count.

**Cost.** One small file for each campaign with a finding, which is never deleted.

**Second fix.** A developer (a model) found that `status`, `report` and `verify` ignored that file, and accepted the backup. They now
exit with 4 and name the attempt, unless `report` also gets a later copy. The extended test failed without that.

**Remainder.** No fix is possible where that file is absent, as on another machine or account (`backup-on-another-machine`). Compare
two histories: the campaign stopped at the backup and was moved, or it continued and lost writes. The second machine has identical
bytes in both, and a local campaign has no agent to ask. Refusing both would refuse every moved campaign.

**Test.** `LocalCampaignTest.backupFromBeforeALossIsNotResumed`.

## Why `backup-on-another-machine` cannot be fixed

| | History 1 | History 2 |
|---|---|---|
| On machine M, the campaign stops and is copied. Then | M is switched off | M resumes it, loses writes and is switched off |
| Command on machine N | `report` or `--resume` on the copy | The same |
| Expected | The copy's result | A refusal |

The copy is complete before the histories diverge, so no format can record the difference in it. Everything later is written on M or on the
campaign's agents, and the issue's trigger is that N has neither. N's input is therefore identical, and so is its output.

A rule that refuses both, or withholds "yes" from both, would do so for every campaign that is read on another machine. Only storage that
all machines share and never restore could distinguish them. An inventory's agents are such storage, and `--resume`
[asks them](backup-marker-counts-as-complete.md).
