package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.control.BoundStep;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.Action;

class PowerCutOrderTest {
  private static final String CUT_WITH_SURVIVOR =
      "{name: fault, action: power-cut, targets: [database-1, database-2]}";
  private static final List<String> TARGETS = List.of("database-1", "database-2");

  /** Any earlier part would let replicas confirm, delay a survivor, or complete a running fsync. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      postgresql | replication.ack_point=fsync   | databases              | 1 2 3
      postgresql | replication.mode=async        | databases              | 1 2 3
      postgresql | replication.ack_point=receive | database-1, database-2 | 1 2
      postgresql | replication.ack_point=fsync   | database-1, database-2 | 1 2
      postgresql | replication.ack_point=receive | database-2             | 2
      postgresql | replication.ack_point=receive | database-1             | 1
      redis      | replication.ack_point=receive | replicas               | 2 3
      """)
  void firstPartCutsAllTargetsAndNoPartTouchesALinkBetweenSurvivors(
      String type, String setting, String targets, String expectedNumbers) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=" + type,
            setting,
            "fault.steps=[{name: fault, action: power-cut, targets: [" + targets + "]}]");
    List<String> expectedTargets =
        List.of(expectedNumbers.replaceAll("\\d", "database-$0").split(" ", -1));

    trial.runToRecording();

    assertCutAtOneInstant(trial.agent.steps, expectedTargets);
  }

  /** Any time before the cut would let the survivor catch up. */
  @ParameterizedTest
  @CsvSource({"primary, database-3", "primary, replicas", "'database-1, database-2', database-3"})
  void delayedSurvivorDoesNotChangeTheParts(String targets, String peers) {
    String delay =
        "{action: link-delay, delay: 2ms, targets: [" + targets + "], peers: " + peers + "}";
    FakeTrial trial = createTrial("receive", delay, CUT_WITH_SURVIVOR);

    trial.runToRecording();

    List<BoundStep> parts = trial.agent.steps;
    assertThat(parts.get(0).step().action()).isEqualTo(Action.LINK_DELAY);
    assertCutAtOneInstant(parts.subList(1, parts.size()), TARGETS);
  }

  @Test
  void deadReplicaDoesNotChangeTheParts() {
    FakeTrial trial = createTrial("fsync", CUT_WITH_SURVIVOR);
    trial.runAt(9_500, () -> trial.cluster.removeNode("database-3"));

    trial.runToRecording();

    assertCutAtOneInstant(trial.agent.steps, TARGETS);
  }

  /** The primary stays without power or links, which is no failure of the failover tool. */
  @ParameterizedTest
  @ValueSource(strings = {"signal", "link-stall", "fault"})
  void agentErrorInAnyPartIsAFailureOfTheHarness(String failingPart) {
    FakeTrial trial = new FakeTrial("fault.type=power-cut");
    trial.agent.stepListener =
        part -> {
          if (part.equals(failingPart)) {
            trial.cluster.removeNode("database-1");
            throw new UncheckedIOException(new IOException("a process did not stop"));
          }
        };

    Invalidity invalidity = trial.runToInvalidity();

    assertThat(invalidity.reason()).isEqualTo(Reason.HARNESS_FAILED);
    assertThat(invalidity.cause()).isEqualTo(Invalidity.Cause.STEP_FAILED);
  }

  /** The targets are stopped by then, and the work grows with their processes and files. */
  @ParameterizedTest
  @ValueSource(strings = {"link-stall", "fault"})
  void responsiveAgentMayTakeLongerForThePartsAfterTheInstant(String slowPart) {
    FakeTrial trial = createTrial("fsync", CUT_WITH_SURVIVOR);
    trial.agent.stepListener =
        part -> trial.agent.stepReplyDelayMillis = part.equals(slowPart) ? 20_000 : 0;

    StepObservation cut = trial.runRound().steps().get(0);

    assertThat(cut.status()).as(cut.detail()).isEqualTo(StepObservation.Status.APPLIED);
  }

  @ParameterizedTest
  @CsvSource({"true, TIMED_OUT, 30000", "false, AGENT_STALLED, 5000"})
  void unansweredPartFailsEarlierIfItsAgentIsSilent(
      boolean responsive, StepObservation.Failure expectedFailure, long expectedMillis) {
    FakeTrial trial = createTrial("fsync", CUT_WITH_SURVIVOR);
    trial.agent.failure = null;
    trial.agent.droppedAction = Action.POWER_CUT;
    trial.runAt(11_000, () -> trial.agent.reachable = responsive);
    trial.runAt(17_000, () -> trial.agent.reachable = true);

    StepObservation cut = trial.runRound().steps().get(0);

    assertThat(cut.failure()).isEqualTo(expectedFailure);
    assertThat(cut.endMillis()).isEqualTo(cut.startMillis() + expectedMillis);
  }

  private static FakeTrial createTrial(String ackPoint, String... steps) {
    return new FakeTrial(
        "database.type=postgresql",
        "replication.ack_point=" + ackPoint,
        "fault.steps=" + List.of(steps));
  }

  private static void assertCutAtOneInstant(List<BoundStep> parts, List<String> expectedTargets) {
    assertThat(parts.get(0).removesPower()).isTrue();
    assertThat(parts.get(0).targets()).containsExactlyInAnyOrderElementsOf(expectedTargets);
    assertThat(parts)
        .anyMatch(part -> part.step().action() == Action.POWER_CUT)
        .noneMatch(part -> part.step().action() == Action.DISK_STALL)
        .allMatch(part -> expectedTargets.containsAll(part.targets()));
  }
}
