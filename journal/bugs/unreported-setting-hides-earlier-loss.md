# Stating an unreported server setting hid an earlier loss

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** A PostgreSQL campaign lost writes. The next one added `database.settings.log_min_messages: warning`, which is the default, and answered
`yes`.

**Cause.** Two plans counted as different systems if only one of them stated a setting that the servers do not report.

**Fix.** Such a setting separates them only if both state it with different values. Case, hyphens and underscores no longer decide whether a name is
reported.

**Cost.** A control or a repair that differs only in an unreported setting must state it on both sides.

**Test.** `FingerprintTest.lossBlocksAnotherNameUnlessASettingOfTheSystemDiffers`.
