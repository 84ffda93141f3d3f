# A killed campaign's copy kept its rebuild pending

**Found by:** a reading of the journal (by a model), and reproduced on real processes.

**Symptom.** `report` said "yes" for a rebuilt campaign, and "not yet" when the killed directory was pooled with it.

**Cause.** Copies had no order, so of two with as many recordings the pending one counted.

**Fix.** `progress.json` states its coordinator's generation, and whether that run ended. A trial is no longer pending if a copy of
the same or a later generation has ended it and lists all its uncounted attempts. A running campaign stays pending.

**Test.** `CampaignRebuildTest.onlyALaterCopyEndsThePendingTrialsOfAKilledCampaign`.

## A resumed backup ended a trial that it never knew

**Found by** an independent tester (a model) of the campaigns.

**Symptom.** A killed night's remote attempt lost 785 writes. Pooled with a clean night, the answer was "not yet". Adding an earlier
backup that had been resumed elsewhere made it "yes".

**Cause.** The check above left the trial pending, but `TrialSummary.mergeCopies` still took the flag from the copy with most recordings.

**Fix.** A trial that is pending in any copy after that check stays pending.

**Cost.** A pending copy without `progress.json` has no generation, so it must be left out of the report.

**Test.** `PoolingTest.copyWithMoreRecordingsEndsNoPendingTrial`, which failed without the fix.
