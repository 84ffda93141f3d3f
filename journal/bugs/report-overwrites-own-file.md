# `report --output` overwrote a user's own `report.md`

**Found by:** a reading of the code (by a model).

**Symptom.** A directory that held only a file with one of the six report names passed for an earlier report, and the file was
replaced.

**Cause.** The check looked only at names.

**Fix.** A non-empty directory needs a `report.json` with a report's properties, which is now written first. Someone who deletes that
file from an earlier report has to delete the others too.

**Test.** `RecordedCampaignTest.reportReplacesOnlyAnEarlierReport`.
