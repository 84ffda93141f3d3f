# One timeout excluded a spare machine for the rest of the attempt

**Found by:** a review of the code (by a model), and reproduced by an independent tester (a model) of the fleet.

**Symptom.** The only spare machine paused for 14 s when it was asked to take a lost ledger node. The log said that no machine was free, and the ledger
kept two nodes. The polls also kept the attempt alive on the spare, so the controller could have moved to an agent without a plan.

**Cause.** The spare joined the attempt's agents before it replied, and those are excluded from replacements.

**Fix.** It joins only with the new plan. After a failure it gets the usual backoff, so that other spares come first. The next try deletes what the late
request has left, but only if that attempt has no plan.

**Test.** `SpareMachineTest`.
