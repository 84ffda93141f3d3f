# A killed campaign's loss counted against a repaired system

**Found by** an independent tester (a model) of the findings.

**Symptom.** After a coordinator was killed and its campaign sealed, its loss matched every system of that profile name.

**Cause.** A running attempt's finding has no servers in its fingerprint. It had the same revision as the result, so the order of the merges chose between them.

**Fix.** A running attempt's finding has the lower revision.

**Test.** `KnownFindingsTest.resultsFingerprintPrevailsInEitherOrderOfTheMerge`.
