# An unresolved attempt on unobserved servers blocked only its own night

**Found by** a review of the code (a model).

**Symptom.** A Redis night ran one trial on file B. The file then became A, a duplicate row left a round unresolved, and the coordinator
was killed. Pooled with a clean night on A, variant A got "yes" at `--bound 40%`.

**Cause.** An invalid attempt may observe no servers. If its campaign had observed any, it counted only against that campaign's
variants, although [a loss](loss-charged-to-first-variant.md) counts against all of the plan. The same held for a pending trial,
which may have found such a loss.

**Fix.** Both count against every variant of the plan. The same pool now gives "not yet".

**Cost.** A pool that includes such an attempt gives no "yes" to repaired servers with the same settings. Omit that night from the
report. A running night delays the "yes" of its plan's other variants until it ends.

**Tests.** `AnswerRulesTest.uncountedFaultCountsAgainstEveryVariantOfItsPlan` and
`unobservedAttemptOfAnotherFaultCountsAgainstEveryVariant`, of which three rows failed without the fix. The first replaces a test that
expected the "yes".
