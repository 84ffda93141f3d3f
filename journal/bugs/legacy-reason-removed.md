# An old recording's unresolved round depended on a file without a checksum

**Found by** a review of the journal (by a model).

**Symptom.** A recording of formats 2 to 7 states a failed read or restore, but its `result.json` is missing, was edited, or never had that reason. The round was not unresolved, so it did not block a pooled `yes`.

**Cause.** The importer took all reasons from `result.json`.

**Fix.** A failure that `trial.json` records is unresolved whatever the stored reasons say, as it is in a recording of 0.4.0. An attempt also keeps the unresolved rounds of its entry in
`campaign.json` if its result lacks one of that entry's reasons.

**Limit.** Someone who removes another reason from both files cannot be detected, except by the manifest's finding when the campaign is left out of the report. Only the rules of 0.3.0 could derive it again, and
[those were not kept](../legacy-importer.md). These recordings never support a `yes`.

**Cost.** A failure that 0.3.0 excused by a lost machine is now unresolved. `--exclude` sets it aside.

**Tests.** `LegacyTrialTest.recordedFailureIsUnresolvedWithoutAStoredReason` and `LegacyCampaignTest.reasonThatOnlyTheEntryHasKeepsItsRoundUnresolved` fail without the fix.
