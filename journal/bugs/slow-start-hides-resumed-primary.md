# A slow start turned an immediate restart into a harmless failover

**Found by** an independent tester (a model).

**Symptom.** With `restart_as_primary` and `ack_point: receive`, `crash-restart` lost 5 writes when the built-in node started in
1.1 s. On a starved core it needed 7 and 10 s, a replica was promoted first, and nothing was lost. Such rounds were `zero_loss`.

**Cause.** The rule on delayed steps leaves out the action's own time.

**Fix.** Under `restart_as_primary`, a round is `fault_interrupted` if its primary restarted without a `wait` step, and was still
silent at a promotion over 2 s later. Both starved trials now are.

**Second fix.** That missed a promotion within 2 s of the restart. A developer (a model) got `zero_loss` twice on one core with `failover.detection_timeout: 1500ms`, where
the start took 9 and 11 s. The 2 s now limit the start itself, until the node's first reply, whenever the promotion came. Both reruns are `fault_interrupted`.

**Cost.** On an overloaded machine, such a round is also inconclusive if an ordinary start would have been too late. A start within 2 s is ordinary, and a real server's
start time is its own, so those rounds stay conclusive.

**Test.** `EvidenceRulesTest.slowStartMustNotCostAPrimaryItsRole`. Two of its cases were seen to fail without the second fix.

## A slow power cut

**Found by** a developer (a model), who ran the suspect `slow-restart-under-two-seconds` on Redis with a detection timeout of 1 s.

**Symptom.** On an overloaded machine, lossmeter needed 2.4 s to complete the cut. A replica was promoted as the restart began, and the round was `zero_loss`.

**Fix.** The 2 s also limit the step that ends the primary, on every database, because that time is lossmeter's own. The same recording's round is now `fault_interrupted`.

**Not changed.** Its other two rounds restarted the node 1.1 and 0.7 s after the cut began, and stay `zero_loss`. No machine returns from a power cut that fast, so a tool with that timeout promotes a replica in production too.

**Test.** `EvidenceRulesTest.slowPowerCutMustNotCostAPrimaryItsRole`.
