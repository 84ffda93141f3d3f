package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.recording.observation.StepObservation;

class TriggersTest {
  private static final String KILL = "{name: fault, action: signal, signal: kill, target: primary}";

  @Test
  void ackTriggerWaitsForTheNextAckAndItsOffset() {
    FakeTrial trial =
        createTrial(
            "{action: link-delay, target: primary, peers: replicas, delay: 1s, duration: 1s}",
            "{action: wait, duration: 1s}",
            "{name: fault, action: signal, signal: kill, target: primary, trigger: ack, offset: 7ms}");
    trial.runAt(10_505, () -> trial.worker.capacity = 0);
    trial.runAt(11_995, () -> trial.worker.capacity = 1_000);

    trial.runToRecording();

    assertThat(trial.agent.appliedMillis).containsEntry("fault", 12_007L);
  }

  @Test
  void secondFaultHitsTheElectionAndThirdTheNewPrimary() {
    FakeTrial trial =
        createTrial(
            KILL,
            "{name: second, action: signal, signal: stop, target: replica-1, duration: 10ms, trigger: election}",
            "{name: third, action: signal, signal: kill, target: current-primary, trigger: promotion, offset: 50ms}",
            "{action: restart, targets: ['targets-of:third', former-primary]}");
    trial.runAt(13_025, () -> trial.cluster.setReplica("database-2", 2, null));
    trial.electAt(14_025, "database-3", 2);

    List<StepObservation> steps = trial.runRound().steps();

    assertThat(trial.agent.appliedMillis.get("second")).isBetween(13_025L, 13_050L);
    assertThat(trial.agent.appliedMillis.get("third")).isBetween(14_075L, 14_100L);
    assertThat(steps.get(2).targets()).containsExactly("database-3");
    assertThat(steps.get(3).targets()).containsExactly("database-3", "database-1");
  }

  @Test
  void rejoinTriggerWaitsForTheFormerPrimary() {
    FakeTrial trial =
        createTrial(
            KILL,
            "{name: second, action: signal, signal: kill, target: former-primary, trigger: rejoin}");
    trial.electAt(13_000, "database-3", 2);
    trial.runAt(15_000, () -> trial.cluster.setReplica("database-1", 1, null));
    trial.runAt(16_025, () -> trial.cluster.setReplica("database-1", 2, "database-3"));

    assertThat(trial.runRound().steps().get(1).targets()).containsExactly("database-1");
    assertThat(trial.agent.appliedMillis.get("second")).isBetween(16_025L, 16_050L);
  }

  /** Sentinel demotes a restarted primary only after some seconds. */
  @Test
  void primaryThatRestartsBesideItsSuccessorIsNotTheCurrentOne() {
    FakeTrial trial =
        createTrial(
            KILL,
            "{action: wait, until: promotion}",
            "{action: restart, target: primary}",
            "{name: second, action: signal, signal: kill, target: current-primary, trigger: rejoin}");
    trial.electAt(13_000, "database-3", 2);
    trial.runAt(14_000, () -> trial.cluster.setPrimary("database-1", 1, "second"));
    trial.runAt(24_025, () -> trial.cluster.setReplica("database-1", 2, "database-3"));
    trial.electAt(27_000, "database-2", 3);

    assertThat(trial.runRound().steps().get(3).targets()).containsExactly("database-3");
    assertThat(trial.agent.appliedMillis.get("second")).isBetween(24_025L, 24_050L);
  }

  @Test
  void caughtUpTriggerWaitsForTheRestartedNode() {
    FakeTrial trial =
        createTrial(
            "{action: signal, signal: kill, target: database-2}",
            "{action: restart, target: database-2}",
            "{name: fault, action: signal, signal: kill, target: primary, trigger: caught-up}");
    trial.runAt(12_025, () -> trial.cluster.setReplica("database-2", 1, "database-1"));

    trial.runToRecording();

    assertThat(trial.agent.appliedMillis.get("fault")).isBetween(12_025L, 12_200L);
  }

  @Test
  void promotionBeforeTheFailureFiresNoTrigger() {
    FakeTrial trial =
        createTrial(
            "{action: switchover}",
            "{action: wait, duration: 2s}",
            KILL,
            "{action: heal, trigger: promotion}");
    trial.electAt(11_000, "database-3", 2);

    assertThat(trial.runRound().steps().get(3).status())
        .isEqualTo(StepObservation.Status.UNCONFIRMED);
  }

  @Test
  void onePromotionFiresOneTriggerAndTheOtherStepIsUnconfirmed() {
    FakeTrial trial =
        createTrial(
            KILL, "{action: heal, trigger: promotion}", "{action: heal, trigger: promotion}");
    trial.electAt(13_000, "database-3", 2);

    assertThat(trial.runRound().steps())
        .extracting(StepObservation::status)
        .containsExactly(
            StepObservation.Status.APPLIED,
            StepObservation.Status.APPLIED,
            StepObservation.Status.UNCONFIRMED);
  }

  /** failover.deadline expires at 40 s, and a delay of 100 ms adds 30 s. */
  @ParameterizedTest
  @CsvSource({
    "failover-manager, 45000, APPLIED",
    "failover-manager, 72000, UNCONFIRMED",
    "database-2, 45000, UNCONFIRMED"
  })
  void promotionTriggerAllowsForTheManagersLinkDelay(
      String target, long promotionMillis, StepObservation.Status expected) {
    FakeTrial trial =
        createTrial(
            KILL,
            "{action: link-delay, target: %s, peers: database-3, delay: 100ms}".formatted(target),
            "{action: heal, trigger: promotion}");
    trial.electAt(promotionMillis, "database-3", 2);

    assertThat(trial.runRound().steps().get(2).status()).isEqualTo(expected);
  }

  @Test
  void burstsAddTheirWritesAndThenEnd() {
    FakeTrial trial =
        createTrial(
            "{action: load-burst, factor: 3, duration: 500ms}",
            "{action: wait, duration: 1s}",
            "{action: load-burst, factor: 2, duration: 400ms}",
            KILL);
    trial.electAt(14_000, "database-3", 2);

    List<StepObservation> steps = trial.runRound().steps();

    assertThat(steps.get(0).effects().get(0).count()).isBetween(950L, 1_000L);
    assertThat(steps.get(2).effects().get(0).count()).isBetween(370L, 400L);
    var total = trial.getObservations().totalLoad();
    assertThat(total.scheduled() - total.millis()).isEqualTo(1_400);
  }

  @Test
  void burstIsCompleteAndCountedWithSlowRepliesAndAWorkerClockThatIsAhead() {
    FakeTrial trial = createTrial("{action: load-burst, factor: 2, duration: 400ms}", KILL);
    trial.worker.replyDelayMillis = 600;
    trial.electAt(16_000, "database-3", 2);

    assertThat(trial.runRound().steps().get(0).effects().get(0).count()).isBetween(370L, 400L);
  }

  @Test
  void burstHasItsEffectAfterATakeoverThatNoWorkerAnswered() {
    FakeTrial trial = createTrial("{action: load-burst, factor: 2, duration: 400ms}", KILL);
    RateSchedule earlierBursts =
        new RateSchedule(List.of(), new RateSchedule.Burst(3, 0, 1_000, 1_100, 2));
    trial.runAt(
        2_000,
        () -> {
          trial.worker.replyDelayMillis = 1_500;
          trial.worker.setRateSchedule(earlierBursts);
          trial.startController();
        });
    trial.runAt(6_000, () -> trial.worker.replyDelayMillis = 0);
    trial.electAt(25_000, "database-3", 2);

    assertThat(trial.runRound().steps().get(0).effects().get(0).count()).isBetween(370L, 400L);
  }

  @Test
  void durationFromThePromotionOutlastsASlowElection() {
    FakeTrial trial =
        createTrial(
            "{name: stall, action: link-stall, target: replicas, duration: 2s, duration_from: promotion}",
            KILL);
    trial.electAt(17_000, "database-3", 2);
    trial.runRound();

    assertThat(trial.agent.revertedMillis.get("stall")).isBetween(19_000L, 19_200L);
  }

  private static FakeTrial createTrial(String... steps) {
    return new FakeTrial("fault.steps=" + List.of(steps));
  }
}
