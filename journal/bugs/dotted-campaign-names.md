# Campaign files refused `settings.load.rate`

**Found by** a reading of the promises (by a model).

**Cause.** Only the names below `settings` could be dotted.

**Fix.** Names that start with `settings`, `faults`, `profiles` or a profile's name are nested first. A profile whose name only looks
dotted keeps it. There is no cost.

**Test.** `CampaignLoaderTest.dottedNamesEqualNestedOnes`, which fails without the fix.
