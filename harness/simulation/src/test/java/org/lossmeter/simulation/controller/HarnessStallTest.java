package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.simulation.controller.FakeTrial.KILL;

import org.junit.jupiter.api.Test;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.Action;

/** Steps while one of lossmeter's own processes does not reply. */
class HarnessStallTest {
  private static final String LAG =
      "{name: lag, action: link-delay, target: primary, peers: replicas, delay: 5ms}";

  @Test
  void stepOfAStalledAgentFailsAsAStall() {
    FakeTrial trial =
        new FakeTrial("fault.steps=[%s, {action: wait, duration: 1s}, %s]".formatted(LAG, KILL));
    trial.agent.failure = null;
    trial.runAt(10_500, () -> trial.agent.reachable = false);
    trial.runAt(17_000, () -> trial.agent.reachable = true);

    StepObservation kill = trial.runRound().steps().get(2);

    assertThat(kill.failure()).isEqualTo(StepObservation.Failure.AGENT_STALLED);
  }

  @Test
  void stepThatAResponsiveAgentDoesNotFinishFailsAsATimeout() {
    FakeTrial trial = new FakeTrial("fault.steps=[%s]".formatted(KILL));
    trial.agent.droppedAction = Action.SIGNAL;

    StepObservation kill = trial.runRound().steps().get(0);

    assertThat(kill.failure()).isEqualTo(StepObservation.Failure.TIMED_OUT);
    assertThat(kill.status()).isEqualTo(StepObservation.Status.UNCONFIRMED);
  }

  @Test
  void stoppedWorkerDelaysNoLaterStep() {
    FakeTrial trial =
        new FakeTrial("fault.steps=[%s, {action: wait, duration: 1s}, %s]".formatted(LAG, KILL));
    trial.runAt(10_200, () -> trial.worker.stopped = true);
    trial.runAt(16_000, () -> trial.worker.stopped = false);
    trial.electAt(17_000, "database-2", 2);

    trial.runRound();

    assertThat(trial.agent.appliedMillis.get("fault") - trial.agent.appliedMillis.get("lag"))
        .isBetween(1_000L, 1_100L);
    assertThat(trial.worker.closedMarkers).contains("lag").doesNotContain("fault");
  }

  @Test
  void controllerThatWasReplacedDuringItsPauseInjectsNoStep() {
    FakeTrial trial =
        new FakeTrial("fault.steps=[{name: fault, action: switchover, trigger: ack, offset: 1s}]");
    trial.runAt(10_500, () -> trial.stopController(50_000));
    // The ledger no longer answers the former controller.
    trial.runAt(30_000, () -> trial.ledger.getProcess().addSuspension(this));
    trial.runAt(60_000, () -> trial.ledger.awaitMajorityLoss().complete("the test has ended"));

    trial.runToAbort();

    assertThat(trial.cluster.switchoverCount).isZero();
  }

  @Test
  void roundAwaitsClientsWhoseTimeoutExceedsTheDeadline() {
    FakeTrial trial = new FakeTrial("load.timeout=60s");
    trial.runAt(10_100, () -> trial.worker.capacity = 0);
    trial.electAt(13_000, "database-2", 2);
    trial.runAt(70_500, () -> trial.worker.capacity = 1_000);

    assertThat(trial.runRound().countAcksAfterPromotion("database-2")).isPositive();
  }
}
