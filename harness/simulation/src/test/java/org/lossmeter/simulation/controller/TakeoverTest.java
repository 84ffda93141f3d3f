package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleIndex;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.RoleHistory;
import org.lossmeter.settings.Action;

class TakeoverTest {
  private static final String STEPS =
      "fault.steps=[{name: stall, action: link-stall, target: database-2}, {name: fault, action: signal, signal: kill, target: primary},"
          + " {name: hold, action: wait, duration: 4s}, {name: heal, action: heal}]";

  /** The failover tool never reacts, and no controller lives for {@code failover.deadline}. */
  @ParameterizedTest
  @ValueSource(strings = {"link-stall", "power-cut"})
  void timeoutsAddUpOverRepeatedTakeovers(String action) {
    FakeTrial replaced =
        new FakeTrial("fault.steps=[{name: fault, target: primary, action: " + action + "}]");
    if (action.equals("power-cut")) {
      replaced.runAt(10_500, () -> replaced.cluster.removeNode("database-1"));
    }
    for (long millis = 20_000; millis < 3_600_000; millis += 20_000) {
      replaced.runAt(millis, replaced::startController);
    }

    TrialRecord trial = replaced.runToRecording();

    assertThat(replaced.simulator.getNowMillis()).isBetween(40_000L, 120_000L);
    assertThat(trial.invalidity() == null).isEqualTo(action.equals("link-stall"));
    assertThat(replaced.agent.revertedMillis.getOrDefault("fault", 40_000L))
        .isGreaterThanOrEqualTo(40_000);
  }

  /** The first controller is replaced at 12 s, while the partition lasts and commits wait. */
  @Test
  void replacementRecordsTheSamplesFromBeforeItsStart() {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps=[{name: fault, action: link-stall, target: primary, peers: replicas, duration: 10s}]");
    trial.worker.probeReply = ProbeReply.ADMITTED;
    trial.runAt(10_000, () -> trial.worker.capacity = 0);
    trial.runAt(12_000, trial::startController);
    trial.electAt(13_000, "database-2", 2);
    trial.runAt(13_000, () -> trial.worker.capacity = 1_000);

    RoundSamples samples = trial.runRound().samples();

    assertThat(samples.loadSamples().get(0).startMillis()).isLessThanOrEqualTo(8_000);
    assertThat(samples.probeSamples().get(0).reply()).isEqualTo(ProbeReply.ADMITTED);
    assertThat(samples.probeSamples().get(0).sentMillis()).isBetween(10_000L, 10_300L);
    assertThat(samples.probeSamples().get(0).endMillis()).isGreaterThan(12_000);
  }

  @Test
  void acksOfADeadWorkerDoNotHideThoseAfterThePromotion() {
    FakeTrial trial = createTakeoverAfterWorkerDeath();

    assertThat(trial.runRound().countAcksAfterPromotion("database-1")).isPositive();
    assertThat(trial.getRead().startMillis()).isLessThan(23_000);
  }

  @Test
  void silentWorkerAtATakeoverDoesNotHideTheAcksAfterThePromotion() {
    FakeTrial trial = createTakeoverAfterWorkerDeath();
    trial.runAt(15_003, () -> trial.worker.stopped = true);
    trial.runAt(19_000, () -> trial.worker.capacity = 100);
    trial.runAt(25_000, () -> trial.worker.stopped = false);
    assertThat(trial.runRound().countAcksAfterPromotion("database-1")).isPositive();
  }

  @Test
  void earlierAcksOfASilentWorkerAreNotNew() {
    FakeTrial trial = createTakeoverAfterWorkerDeath();
    trial.runAt(15_003, () -> trial.worker.stopped = true);
    trial.runAt(19_000, () -> trial.worker.capacity = 0);
    trial.runAt(25_000, () -> trial.worker.stopped = false);

    assertThat(trial.runRound().countAcksAfterPromotion("database-1")).isNotPositive();
  }

  private static FakeTrial createTakeoverAfterWorkerDeath() {
    FakeTrial trial = new FakeTrial("fault.requires_failover=false");
    trial.electAt(13_000, "database-1", 2);
    // One tick removes 14,000 acks from the counters, as a worker's death does for the replacement
    // controller.
    trial.runAt(14_995, () -> trial.worker.capacity = -1_400_000);
    trial.runAt(15_005, () -> trial.worker.capacity = 1_000);
    trial.runAt(15_005, trial::startController);
    return trial;
  }

  @Test
  void replacementGivesALateFailoverTheWholeDeadline() {
    FakeTrial late = FakeTrial.ofRounds(1, "load.duration=100s").electAfterEachKill();
    late.runAt(60_000, late::startController);
    late.runAt(99_000, late::killController);
    late.runAt(99_500, () -> late.cluster.removeNode("database-2"));
    late.runAt(100_000, late::startController);
    late.electAt(125_000, "database-3", 3);

    assertThat(late.runRound().read().node()).isEqualTo("database-3");
  }

  @Test
  void replacementKeepsTheInjectedStepsAndHoldsTheirEffectsUntilThePromotion() {
    FakeTrial trial = new FakeTrial(STEPS);
    trial.runAt(12_000, trial::startController);
    trial.electAt(20_000, "database-3", 2);

    RoundObservation round = trial.runRound();

    assertThat(round.completed()).isFalse();
    assertThat(round.steps()).extracting(StepObservation::name).containsExactly("stall", "fault");
    assertThat(round.steps().get(1).effects())
        .containsExactly(StepEffect.ofProcess("database-1", 1));
    assertThat(round.faultStart().millis()).isEqualTo(10_000);
    assertThat(trial.agent.revertedMillis.get("stall")).isBetween(20_000L, 20_200L);
    assertThat(trial.agent.appliedMillis)
        .as("no step is repeated, and no node is restarted")
        .isEqualTo(Map.of("stall", 10_000L, "fault", 10_000L));
  }

  @Test
  void stopOfTheControllerDoesNotCountTowardsTheSettleTime() {
    FakeTrial trial = new FakeTrial();
    trial.electAt(13_000, "database-2", 2);
    trial.runAt(14_000, () -> trial.stopController(90_000));

    trial.runToRecording();

    assertThat(trial.getObservations().roles())
        .filteredOn(role -> role.role() == NodeRole.UNOBSERVED)
        .hasSize(3)
        .allMatch(role -> role.millis() <= 14_000);
    assertThat(trial.getRead().startMillis()).isGreaterThanOrEqualTo(95_000);
  }

  @Test
  void takeoverAtAnyTimeInjectsOnceAndReadsTheSettledPrimary() {
    for (long takeoverMillis = 105; takeoverMillis < 20_000; takeoverMillis += 300) {
      FakeTrial trial = new FakeTrial(STEPS);
      trial.runAt(takeoverMillis, trial::startController);
      // A replacement controller that starts within the window repeats it, which delays the fault.
      long faultMillis =
          takeoverMillis < 10_000 ? Math.max(10_000, takeoverMillis + 5_000) : 10_000;
      trial.electAt(faultMillis + 3_000, "database-3", 2);

      RoundObservation round = trial.runRound();

      List<RoleObservation> roles = trial.getObservations().roles();
      assertThat(round.completed())
          .as("takeover at %d ms", takeoverMillis)
          .isEqualTo(takeoverMillis < 10_000 || takeoverMillis > 14_000);
      assertThat(round.steps().get(1).effects()).hasSize(1);
      assertThat(round.faultStart().millis() - round.windowStart().millis()).isEqualTo(5_000);
      assertThat(round.promotion().millis() - faultMillis).isBetween(2_900L, 3_300L);
      assertThat(roles).extracting(RoleObservation::millis).isSorted();
      assertThat(
              new RoleHistory(roles)
                  .findSettledPrimary(
                      round.effectsEndMillis(), trial.getRead().startMillis(), 5_000)
                  .map(RoleObservation::node))
          .contains("database-3");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2_005, 9_005})
  void replacementContinuesWithTheMeasuredRate(long takeoverMillis) {
    FakeTrial trial = new FakeTrial("load.rate=auto");
    trial.worker.capacity = 4_000;
    trial.runAt(takeoverMillis, trial::startController);

    long rate = trial.runToRecording().settings().at("/load/rate").asLong();

    assertThat(rate).isBetween(1_000L, 4_000L);
    assertThat(trial.getObservations().rounds().get(0).faultStart().sent())
        .isBetween(rate * 99 / 10, rate * 101 / 10);
  }

  @Test
  void replacementWithoutSurvivingWorkersContinuesAtThePublishedPosition() {
    FakeTrial trial = new FakeTrial("load.duration=70s", "fault.at=68s");
    trial.runAt(
        60_005,
        () -> {
          trial.killController();
          trial.worker.clearPosition();
        });
    trial.runAt(60_105, trial::startController);

    trial.runToRecording();

    assertThat(trial.worker.lastStartMillis).isBetween(59_000L, 60_105L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void gapIsNeverShorterThanTheTimeWithoutAController(boolean workerSilent) {
    FakeTrial trial = new FakeTrial("load.duration=70s", "fault.at=68s");
    trial.runAt(20_005, trial::killController);
    trial.runAt(38_000, () -> trial.worker.stopped = workerSilent);
    trial.runAt(38_005, trial::startController);
    trial.runAt(41_000, () -> trial.worker.stopped = false);
    trial.runToRecording();

    // The gap starts at the last saved observation, which is the one of the set-up.
    assertThat(new RoleIndex(trial.getObservations().roles()).measureLongestGap(0, Long.MAX_VALUE))
        .isBetween(38_000L, workerSilent ? Long.MAX_VALUE : 39_000L);
  }

  @Test
  void replacementObservesAFullWindowBeforeAnEarlyFault() {
    FakeTrial trial = new FakeTrial("fault.at=2s");
    trial.runAt(1_500, trial::startController);

    RoundObservation round = trial.runRound();

    assertThat(round.faultStart().millis() - round.windowStart().millis()).isEqualTo(5_000);
  }

  @Test
  void replacementThatReachesNoWorkerObservesAFullWindow() {
    FakeTrial trial = new FakeTrial("fault.at=2s");
    trial.runAt(5, trial::killController);
    trial.runAt(18_000, () -> trial.worker.stopped = true);
    trial.runAt(18_005, trial::startController);
    trial.runAt(18_500, () -> trial.worker.stopped = false);

    RoundObservation round = trial.runRound();

    assertThat(round.faultStart().millis() - round.windowStart().millis()).isEqualTo(5_000);
  }

  @Test
  void slowStartOfTheWorkersGetsAFullWindow() {
    FakeTrial trial = new FakeTrial("fault.at=2s");
    trial.worker.replyDelayMillis = 200;

    RoundObservation round = trial.runRound();

    assertThat(round.faultStart().millis() - round.windowStart().millis())
        .isGreaterThanOrEqualTo(5_000);
  }

  @Test
  void replacementReconnectsANodeThatAnInterruptedPowerCutLeftRunning() {
    FakeTrial trial = new FakeTrial("fault.type=power-cut");
    trial.agent.droppedAction = Action.POWER_CUT;
    trial.runAt(10_500, trial::startController);

    assertThat(trial.runRound().completed()).isFalse();
    assertThat(trial.agent.revertedMillis).containsOnlyKeys("signal", "link-stall");
  }

  @Test
  void equalInputsGiveAnEqualRecord() {
    Supplier<TrialRecord> run =
        () -> {
          FakeTrial trial = new FakeTrial(STEPS);
          trial.electAt(13_000, "database-3", 2);
          trial.runAt(15_000, trial::startController);
          return trial.runToRecording();
        };

    assertThat(Json.toBytes(run.get())).isEqualTo(Json.toBytes(run.get()));
  }

  @Test
  void replacementRecordsAStepThatOnlyItsAgentKnows() {
    FakeTrial cutOff =
        new FakeTrial(
            "fault.steps=[%s, {action: wait, duration: 1s}, {name: damage, action: wipe, wipe: corrupt, target: primary}]"
                .formatted(FakeTrial.KILL));
    List<String> knownKeys = new ArrayList<>();
    cutOff.runAt(10_500, () -> knownKeys.addAll(cutOff.ledger.getDecisions().keySet()));
    cutOff.runAt(
        12_000,
        () -> {
          cutOff.ledger.getDecisions().keySet().retainAll(knownKeys);
          cutOff.startController();
        });
    cutOff.electAt(13_000, "database-2", 2);

    assertThat(cutOff.runRound().steps())
        .filteredOn(step -> step.name().equals("damage"))
        .singleElement()
        .matches(step -> step.countEffects("database-1") > 0);
  }
}
