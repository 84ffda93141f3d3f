# `--resume` reran a trial whose loss it could not see

**Found by:** a reading of the code (by a model).

**Symptom.** A rebuild while every agent of a losing attempt was unreachable, or a `--resume` from a backup older than the loss, reran
the trial and could end with `zero_loss`. So could the deletion of an attempt with uncovered rounds.

**Cause.** Only the attempt's own agents and the output directory knew of a finding. `ResumeCheck` did not take uncovered rounds for
one.

**Fix.** Every agent's campaign marker lists the attempts with findings, up to 1,000, and outlasts the campaign. `--resume` refuses if
one of them is nowhere to be found, and the campaign refuses to end while its result shows less than the marker. Each new finding costs
one small request and fsync per agent. The coordinator keeps [a copy](local-backup-resumed.md) too.

**Test.** `CampaignRebuildTest.rebuildIsRefusedWhileEveryAgentWithTheLossIsUnreachable`, `.backupFromBeforeALossIsNotResumed` and
`ResumeCheckTest.refusesDeletedAttemptWithUncoveredRound`.
