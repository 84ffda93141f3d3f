# A damaged manifest counted as no campaign

**Found by:** a reading of the manual's caveats and the code (by a model).

**Symptom.** With its manifests damaged, an earlier loss no longer prevented a `yes`, and `--id` could replace them with a new campaign's.

**Cause.** `CampaignManifestStore` logged a malformed file and skipped it. One unreadable file made the whole state directory look empty.

**Fix.** Agents and the state directory list damaged manifests. Without an intact copy, the campaign is among `missing_campaigns`, and its ID is
refused for a new campaign.

**Second fix.** Continuing a backup from before the loss replaced the damaged manifests with its own. Such a run now gets no seal, and leaves them as
they are.

**Test.** `EarlierFindingsTest.damagedManifestWithholdsAYesAndIsNotReplacedByANewCampaign`.
