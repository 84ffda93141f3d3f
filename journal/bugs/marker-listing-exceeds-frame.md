# A failed listing of the markers made `--resume` continue an earlier night

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With 9,000 long host names, the ninth night ran no trial, and published the first night's result.

**Cause.** Each marker held the inventory, so an agent's listing exceeded a frame. A stored attempt without a listed marker counted as
an unfinished campaign, although the state directory knew its status.

**Fix.** [Replies span frames](attempt-listing-exceeds-frame.md). Only the coordinator's copies hold the inventory, and it merges each
listing on arrival. The state directory's marker applies to every stored attempt. A failed listing no longer makes a new campaign refuse
its machines as too small.

**Cost.** None is known. If every listing of a marker fails and the state directory lacks it, `--resume` still rebuilds that night, which
hides no finding.

**Tests.** `NightlyCampaignTest.failedMarkerListingDoesNotContinueThePreviousNight` and `agentsStoreNoInventory`, which failed without the fix.
