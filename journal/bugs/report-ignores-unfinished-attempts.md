# `report` said "yes" although a killed night had lost writes

**Found by:** two independent testers (models), of campaigns and of the operator's tools.

**Symptom.** `status` showed 561 lost writes for a night whose coordinator was killed. Pooled with a clean night, `report` said "yes"
and "lost 0", and `verify` passed. The same held while the night still ran.

**Cause.** `campaign.json` lists only attempts that have ended, and every answer came from that file alone. A resumed campaign also
kept the reports of its earlier run until its end.

**Fix.** `status`, `report` and `verify` read a `CampaignSnapshot`: `campaign.json` with whatever the attempts' directories add.
`status` and `report` count the findings of an unfinished attempt, and `verify` fails because the published totals omit them. All three
refuse if `progress.json` shows findings whose files are missing, and so does `--resume`. A remote attempt can find a loss that no file
shows yet, so a running campaign marks its unfinished trials as `pending`, which rules out a yes. Of two copies of an attempt, the one
with more evidence counts. `--resume` deletes the earlier reports. The cost is that a killed night keeps its profiles at `not_yet`
until it is resumed; `--deadline 1s` does that without a further trial.

**Test.** `UnfinishedCampaignTest` and `AnswerRulesTest.pendingTrialRulesOutYesUntilItEnds`.

**On real processes.** A losing campaign was interrupted at nine stages from its first finding to its clean-up, by killing a local
coordinator, a remote one or the controller's agent: 27 runs. Pooled with a clean night before and after `--resume`, no command said "yes"
or reported less than `status`. After `--resume`, the total equalled the distinct writes that `writes --class lost` lists.
