# `verify` passed a backup that lacked an unresolved attempt

**Found by** an independent tester (a model) of pooling.

**Symptom.** A campaign was copied while its attempt ran. The attempt then ended unresolved, with a failed read. `verify` passed the copy.

**Cause.** A copy counted as holding a known finding if its round findings had at least that finding's revision. An abort adds a finding
without raising the revision, which is 0 if no round published one.

**Fix.** At an equal revision, the copy's findings, abort reason or recording must show the finding. `verify` and `report` refuse the
copy, and `report` accepts it beside a later one.

**Test.** `NightlyCampaignTest.backupFromBeforeAnUnresolvedAbortIsRefused` failed without the fix.
