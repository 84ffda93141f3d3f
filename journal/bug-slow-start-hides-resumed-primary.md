# A slow start turned an immediate restart into a harmless failover

**Found by** an independent tester (a model).

**Symptom.** With `restart_as_primary` and `ack_point: receive`, `crash-restart` lost 5 writes when the built-in node started in
1.1 s. On a starved core it needed 7 and 10 s, a replica was promoted first, and nothing was lost. Such rounds were `zero_loss`.

**Cause.** The rule on delayed steps leaves out the action's own time.

**Fix.** Under `restart_as_primary`, a round is `fault_interrupted` if its primary restarted without a `wait` step, and was still
silent at a promotion over 2 s later. Both starved trials now are.

**Not covered.** A real server's start time is its own, so its rounds stay conclusive. So do those in which the promotion comes within
2 s of the restart.

**Test.** `EvidenceRulesTest.slowStartMustNotCostAPrimaryItsRole`.
