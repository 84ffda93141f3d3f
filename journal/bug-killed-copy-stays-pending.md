# A killed campaign's copy kept its rebuild pending

**Found by:** a reading of the journal (by a model), and reproduced on real processes.

**Symptom.** `report` said "yes" for a rebuilt campaign, and "not yet" when the killed directory was pooled with it.

**Cause.** Copies had no order, so of two with as many recordings the pending one counted.

**Fix.** `progress.json` states its coordinator's generation, and whether that run ended. A trial is no longer pending if a copy of
the same or a later generation has ended it and lists all its uncounted attempts. A running campaign stays pending.

**Test.** `CampaignRebuildTest.onlyALaterCopyEndsThePendingTrialsOfAKilledCampaign`.
