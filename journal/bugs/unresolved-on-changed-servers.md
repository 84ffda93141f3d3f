# An unresolved round on changed servers did not rule out their yes

**Found by** an independent tester (a model) of the [fix for losses](loss-charged-to-first-variant.md).

**Symptom.** A `CONFIG SET` reached a Redis cluster during the load, and a duplicate row left the round unresolved. The next night's
variant of the same servers got "yes".

**Cause.** Only an attempt with a missing ack counted against the other variants that its servers may have had.

**Fix.** An unresolved attempt whose servers changed, or have an unknown setting, counts against the same variants as a loss.

Attempts that observed no servers have [their own fix](unobserved-unresolved-attempt.md).

**Cost.** A pool that includes such an attempt gives no "yes" to repaired servers with the same settings. Omit that night from the report.

**Test.** `AnswerRulesTest.unresolvedRoundCountsAgainstTheVariantsThatItsServersMayHaveHad`, which failed without the fix.
