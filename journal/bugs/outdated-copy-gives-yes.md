# A copy from before a follow-up gave a `yes` on another machine

**Found by:** a reading of the manual's caveats and the code (by a model).

**Symptom.** A directory was copied after a seal that left trials over. Its follow-up lost writes. On a machine that never saw the follow-up, `report`
answered `yes` for the copy.

**Cause.** Only the state directory could reveal a follow-up, and its silence counted as proof that there was none.

**Fix.** Unless the state directory has that seal, `report` lists the follow-up among `missing_campaigns`. `--exclude NAME/2` states that none ran.

**Cost.** Reading such a night on another machine takes that option for a `yes`. A campaign without an inventory that is restored together with its
state directory stays undetectable, by the [argument](local-backup-resumed.md) for `backup-on-another-machine`.

**Test.** `EarlierFindingsTest.sealThatLeftTrialsGivesNoYesWhereItsFollowUpWouldBeUnknown`.
