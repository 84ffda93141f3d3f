# `--output` refused the root of a new file system

**Found by** an independent tester (a model) of the operator's commands.

**Symptom.** A directory that held only `lost+found` was "not empty".

**Cause.** The checks of `trial`, `campaign`, `reproduce` and `report` counted that directory as content. So did the check for a night that was killed before its first result.

**Fix.** They ignore an entry of that name. An agent's data directory already accepted it. `credentials --output` still refuses every existing directory, because it creates a private one.

**Cost.** None.

**Test.** `NightlyCampaignTest.rootOfANewFileSystemCountsAsEmpty`.
