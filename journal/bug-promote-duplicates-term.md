# A `promote` step could give two primaries the same term

**Found by** a review of the code (a model), and reproduced on Redis under the built-in manager.

**Symptom.** The manager deposes a primary only for one of a higher term, so these trials were `invalid`, with `multiple_primaries` and no counts.

| Trial | With the fix |
|---|---|
| One step promotes both replicas | Terms 2 and 3; 90 writes lost |
| The target has missed an election | Term 3; 1,197 lost |
| The manager cannot reach the target, and then elects another node | Still `invalid`: known issue `promote-shares-term` |

**Cause.** The step took the target's own term plus one.

**Fix.** The controller sends the highest term that any node has reported, and each target takes a different one above it.

**Failed attempt.** Leaving 100 terms to a manager that is cut off from the target [caused losses](bug-promote-term-causes-loss.md).

**Cost.** By reading, the unused terms can make a silent former primary count as unread. The step and an election that starts within one
poll of it can still choose the same term.

**Tests.** `FaultStepsTest.promoteStepGivesEachTargetAnUnusedTerm` and `promoteStepAndUnawareManagerUseDifferentTerms` (expected to fail).
