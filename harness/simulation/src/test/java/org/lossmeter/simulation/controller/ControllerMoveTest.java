package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.HarnessFailureRules;

/** The controller dies in the second of four rounds, and is moved to another agent 15 s later. */
class ControllerMoveTest {
  private static final int ROUND_COUNT = 4;

  private final FakeTrial trial = FakeTrial.ofRounds(ROUND_COUNT).electAfterEachKill();
  private final FakeAgent formerAgent = trial.formerAgent;

  ControllerMoveTest() {
    trial.runAt(27_000, trial::killController);
    trial.runAt(42_000, trial::moveController);
  }

  @ParameterizedTest
  @ValueSource(strings = {"refusal", "silence", "stop", "restart"})
  void failureOfFormerMachineAffectsOnlyTheRoundOfTheMove(String failure) {
    switch (failure) {
      case "stop" -> formerAgent.active = false;
      case "restart" -> formerAgent.machineFault = UnplannedFault.Kind.AGENT_RESTARTED;
      default -> {
        formerAgent.reachable = false;
        formerAgent.failure =
            failure.equals("refusal") ? new IOException(new ConnectException()) : null;
      }
    }

    assertThat(runAndListDisturbedRounds()).containsExactly(2);
  }

  @Test
  void slowFormerAgentExemptsNoRound() {
    formerAgent.reachable = false;
    trial.runAt(85_000, () -> formerAgent.reachable = true);

    assertThat(runAndListDisturbedRounds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterControllerKeepsWhatTheMovedOneObserved(boolean agentLost) {
    formerAgent.active = !agentLost;
    trial.runAt(55_000, () -> formerAgent.active = agentLost);
    trial.runAt(56_000, trial::startController);

    assertThat(runAndListDisturbedRounds()).isEqualTo(agentLost ? List.of(2) : List.of());
  }

  @Test
  void secondFailureEndsAttemptOnlyOnceTheSilentFormerAgentIsLost() {
    formerAgent.reachable = false;
    trial.runAt(66_000, () -> trial.agent.machineFault = UnplannedFault.Kind.DISK_FULL);
    trial.runAt(60_000, () -> trial.agent.killListener = () -> {});

    Invalidity invalidity = trial.runToInvalidity();

    assertThat(invalidity.cause()).isEqualTo(Invalidity.Cause.DISK_FULL);
    assertThat(listRounds(invalidity::hasDisturbedRound)).containsExactly(2, 4);
  }

  @Test
  void abortInALaterRoundKeepsTheRoundOfTheMove() {
    formerAgent.active = false;
    trial.runAt(55_000, () -> trial.agent.machineFault = UnplannedFault.Kind.DISK_FULL);

    Invalidity abort = trial.runToAbort();

    assertThat(abort.firstDisturbedRound()).isEqualTo(3);
    assertThat(listRounds(abort::hasDisturbedRound)).containsExactly(2, 3, 4);
  }

  @Test
  void lossOfFormerMachineAfterMissedFailoverExemptsNothing() {
    FakeTrial withoutElection = new FakeTrial("load.duration=5m");
    withoutElection.formerAgent.active = false;
    withoutElection.runAt(100_000, withoutElection::moveController);

    assertThat(withoutElection.runToRecording().invalidity().reason()).isEqualTo(Reason.NO_PRIMARY);
  }

  /** Without a move, such an attempt ends within 70 s; see {@link MachineFailureTest}. */
  @Test
  void silenceBeforeTheMoveCountsTowardsTheLoss() {
    FakeTrial moved = new FakeTrial("load.duration=5m", "fault.at=4m");
    FakeAgent workerAgent = moved.moveToOwnAgent("worker-1");
    workerAgent.failure = null;
    moved.runAt(27_000, moved::killController);
    moved.runAt(27_000, () -> workerAgent.reachable = false);
    moved.runAt(53_000, () -> moved.moveControllerFrom("worker-1", 26_000));

    assertThat(moved.runToInvalidity().cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
    assertThat(moved.simulator.getNowMillis() - 27_000)
        .as("virtual milliseconds of silence")
        .isBetween(60_000L, 70_000L);
  }

  private List<Integer> runAndListDisturbedRounds() {
    return listRounds(HarnessFailureRules.of(trial.runToRecording())::hasFailedInRound);
  }

  private static List<Integer> listRounds(IntPredicate condition) {
    return IntStream.rangeClosed(1, ROUND_COUNT).filter(condition).boxed().toList();
  }
}
