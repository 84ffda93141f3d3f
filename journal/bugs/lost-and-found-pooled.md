# `report nights/*` took lost+found for a campaign

**Found by** an independent tester (a model) of pooling.

**Symptom.** If `nights` was the root of a file system, every trial was pending, so no profile got a "yes".

**Cause.** An empty directory stands for a night that was killed before its first result. An unreadable or non-empty one is refused.

**Fix.** `report` omits a directory named `lost+found` that has neither a lock file nor `campaign.json`, unless no other is given.

**Test.** `NightlyCampaignTest.lostAndFoundDirectoryIsNotPooled` failed without the fix.
