# An earlier campaign's unresolved round did not prevent a `yes`

**Found by:** an independent tester (a model) of the operator's commands.

**Symptom.** A campaign was sealed with `no_primary` after writes that no replica had. The next campaign of the same system answered `yes`, and its
card said "Unresolved rounds: None".

**Cause.** A manifest stored a fingerprint only for a missing ack, and only findings with a fingerprint counted against other campaigns.

**Fix.** An unresolved round under test gets a fingerprint too, and gives `matching_finding`. `--exclude` sets it aside, and the card says so.

**Cost.** The optional fields `unresolved` and `known_unresolved`. A manifest of 0.4.0 has no fingerprint for such a round, so it counts against every
system until it is excluded or deleted.

**Test.** `EarlierFindingsTest.unresolvedRoundCountsAgainstTheSameSystemUnlessItIsExcluded` and
`unresolvedRoundOfOtherSettingsCountsOnlyIfItsManifestLacksThem`.
