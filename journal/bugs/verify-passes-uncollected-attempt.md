# `verify` passed, and the upper bound was 0, while an uncollected attempt had lost writes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The coordinator was killed before it had copied a finding, and the remote attempt then lost about 700 writes. `verify`
exited with 0. Pooled with a clean night, the report said "lost 0 acknowledged writes", with an upper bound of 0. The answer was
`not_yet`, and `--resume` collected the loss.

**Cause.** `CampaignSnapshot` listed an attempt without a recording only if it had copied findings. An invalid attempt without a
finding also kept the upper bound while its trial was pending, as after SIGTERM during a partition.

**Fix.** `verify` fails for every started attempt without an outcome. Unless a coordinator runs, `status` and `report` list it as
invalid. An invalid attempt of a pending trial counts in `unbounded_attempts`, so the loss is "at least" or "an unknown number".

**Cost.** A running campaign's row also has no upper bound while an invalid attempt awaits its rerun.

**Unchanged.** While its coordinator runs, an attempt without findings is not listed, and the bounds cover the listed attempts.

**Tests.** `UnfinishedCampaignTest.uncollectedAttemptFailsVerificationAndHasNoUpperBound` and
`RowRulesTest.invalidAttemptRemovesTheUpperBoundWhileItsTrialIsPending`. Both failed without the fix.
