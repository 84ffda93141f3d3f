# A pause of an agent excused the database

**Found by:** a review of the manual's caveats and of the code (by models).

**Symptom.** A restore or read that would have failed anyway did not rule out a yes if an agent had paused for half of its time. Any pause of over 1 s after the first step excused `not_settled`.
A controller's move earlier in the round excused the failures of its successor.

**Cause.** `StallRules` and `EarlyEndRules` inferred a cause from an overlap.

**Fix.** The controller [repeats the operation](../repeat-instead-of-excuse.md), and its second result counts. A former controller's machine matters only if it interrupted the round's steps.

**Cost.** Such rounds of 0.4.0 are now unresolved.

**Tests.** `SilentMachineTest`, and in `StallRulesTest`: `noPauseExplainsAFailedOperation` and `noPauseExplainsAnUnsettledRound`.
