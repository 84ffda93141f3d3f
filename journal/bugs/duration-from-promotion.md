# An effect with `duration_from: promotion` ended early

An independent tester (a model) of the fault steps stalled an async primary's links "until 500 ms after the promotion", and killed
it 2 s later. The result was `zero_loss`, with a recorded stall of 6.4 s. The same stall with `duration: 6s` lost 1,035 writes.

The agent ends a timed effect by itself, in case the controller dies, and ignored `duration_from`. The stall ended after 500 ms, and
the controller recorded its own, later request. The scripted test had no agent's timer, and the simulated agent had the same defect.
The variation `replicas-partitioned` was affected too.

Agents now time only `FaultStep.findFixedDuration`. The controller or its successor ends any other effect. A stopped controller sees
no promotion, so that step is refused with `duration_from`.

Test: `SupervisionTest.leavesTheEndOfADurationFromThePromotionToTheController`.

## The refusal broke a valid file

**Found by** a comparison of the manual with that of 0.2.0 (by a model), which accepted that step.

**Fix.** It is accepted again. The agent continues the controller after `failover.deadline` plus the duration, the documented end
without a promotion (`BoundStep.findAgentTimeout`). Two real trials, with deadlines of 8 and 30 s, were `zero_loss`; the previous build refused the first.

**Cost and remainder.** If a promotion comes, the stop lasts too long (`stopped-controller-misses-promotion`). An exact end needs an
agent that polls the roles, which was not built.

**Test.** `DirectedSimulationTest.controllerThatIsStoppedUntilThePromotionContinues`. It was not run without the fix.

## The agent now sees the promotion

**Fix.** The controller sends the step with a `PromotionCondition`: the nodes and the least term of the next promotion. The agent polls those nodes, and continues the
controller one `duration` after one of them meets it. With a deadline of 30 s and a duration of 1 s, the recorded stop of a real trial on the built-in database was 5.0 s.
Under Patroni with a `ttl` of 20 s it was 18.1 s. Both were `zero_loss`.

**Cost.** One thread and ten status requests a second per node, during that step only.

**Test.** The same test now requires a stop under 8 s, and was seen to fail without the fix.
