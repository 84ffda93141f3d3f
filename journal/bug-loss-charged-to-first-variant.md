# An unfinished night's loss counted against only one variant

**Found by:** a reading of the code (by a model).

**Symptom.** With two server versions in a pool, the loss of a night that had only invalid attempts went to the first variant, and the
second got "yes".

**Cause.** An invalid attempt observes no servers, and counted against other variants only within its own campaign.

**Fix.** If its whole campaign observed none, it rules out a yes for every variant with the same settings and build.

**Test.** `AnswerRulesTest.lossOfACampaignThatObservedNoServersCountsAgainstEveryVariant`.
