# An uncovered round raised the bound of the wrong variant

**Found by** a review of the code (a model).

**Symptom.** Two Redis nights had six clean failovers each, on files B and A. A third ran A, lost a worker and was killed. Its uncovered
round went to variant B, and A got "yes" at `--bound 40%`.

**Cause.** An uncovered round counted only in the variant to which its attempt was assigned, even if the servers were unobserved, partly
unknown or changed during the attempt.

**Fix.** It counts as a loss in the same fault's bounds of every variant that it may have hit. A row of `campaign.json` gives their
number as `shared_uncovered_rounds`, and the forecast includes them. A's bound rose from 39.4% to 52.1%, and its answer is "not yet".

**Rejected.** Ruling out the "yes", as an unresolved round does: further clean rounds outweigh an uncovered one.

**Cost.** Such a round counts in several variants. A stored campaign with several variants can get a higher bound or lose its "yes",
which `verify` names as a correction. Format 6 therefore counts as an earlier format, and unlike the others may pool several settings
of one profile.

**Tests.** `AnswerRulesTest.uncoveredRoundRaisesTheBoundOfTheVariantsThatItsServersMayHaveHad`, of which four rows failed without the fix.
`VerificationTest` has two for stored campaigns.
