# The nightly command adopted the previous night

**Found by:** a reading of the journal (by a model).

**Symptom.** `--resume` into a new directory continued the previous night, with its ID and seed, if that night was killed or no agent
had recorded its end.

**Cause.** Any campaign on the agents without an end marker was taken for one that had lost its directory.

**Fix.** The marker names the output directory. A campaign is rebuilt at that path. At another path it is rebuilt only if it is the
latest,
and its own directory is gone or still has a coordinator, which is then fenced. A directory that was
[moved away](moved-night-is-resumed.md) does not count as gone.

**Test.** `NightlyCampaignTest`.
