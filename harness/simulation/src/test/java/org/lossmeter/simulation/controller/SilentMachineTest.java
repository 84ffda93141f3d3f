package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.simulation.kernel.Simulator;

/** An operation whose machine is silent waits for that machine or its loss, and is repeated. */
class SilentMachineTest {
  private static final long SILENCE_MILLIS = 50_000;
  private final IOException timeout = new IOException("no reply");

  private final FakeTrial trial = FakeTrial.ofRounds(2).electAfterEachKill();
  private boolean silenced;

  SilentMachineTest() {
    trial.agent.failure = null;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicationCheckFailsOnlyWhileItsMachinesAnswer(boolean recovers) {
    trial.cluster.restoreListener =
        () ->
            trial.runAt(
                trial.simulator.getNowMillis() + 100,
                () ->
                    silenceMachine(
                        () -> trial.cluster.replicationFailure = timeout,
                        () -> trial.cluster.replicationFailure = recovers ? null : timeout));

    assertOutcome(recovers, RoundsFailure.Kind.REPLICATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreFailsOnlyWhileTheDisksAndPathsOfItsMachinesWork(boolean recovers) {
    FakeAgent managerAgent = trial.moveToOwnAgent("failover-manager");
    trial.cluster.restoreFailure = timeout;
    trial.runAt(
        12_000,
        () -> {
          silenced = true;
          managerAgent.healthy = false;
        });
    trial.runAt(
        150_000,
        () -> {
          managerAgent.healthy = true;
          trial.cluster.restoreFailure = recovers ? null : timeout;
        });

    assertOutcome(recovers, RoundsFailure.Kind.RESTORE);
    assertThat(managerAgent.probedPeers)
        .containsExactly(trial.getPlan().getProcess("database-1").agent());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readFailsOnlyWhileItsMachinesAnswer(boolean recovers) {
    trial.readListener =
        () -> {
          silenceMachine(() -> {}, () -> {});
          if (!trial.agent.reachable || !(recovers || trial.streamsReplayed)) {
            throw new IllegalStateException("the read timed out");
          }
        };

    assertOutcome(recovers, RoundsFailure.Kind.READ);
  }

  /** The restore needs 90 s of its machines, and its timeout is about 2 minutes. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoreFailsOnlyWhileItsMachinesAnswer(boolean recovers) {
    trial.cluster.restoreFailure = timeout;
    trial.cluster.restoreListener =
        () ->
            silenceMachine(
                () -> {},
                () ->
                    trial.runAt(
                        trial.simulator.getNowMillis() + 90_000,
                        () -> trial.cluster.restoreFailure = recovers ? null : timeout));

    assertOutcome(recovers, RoundsFailure.Kind.RESTORE);
  }

  @Test
  void failoverToolGetsItsWholeDeadlineAfterASilence() {
    FakeTrial delayed = FakeTrial.ofRounds(2);
    delayed.runAt(10_500, () -> delayed.agent.reachable = false);
    delayed.runAt(40_000, () -> delayed.agent.reachable = true);
    delayed.electAt(65_000, "database-2", 2);
    delayed.runAt(66_000, delayed::electAfterEachKill);

    assertThat(delayed.runToRecording().observations().rounds()).hasSize(2);
    assertThat(delayed.agent.segments.selectUnsealed().listFindingsOfEachPrefix())
        .allMatch(round -> round.finished());
  }

  @Test
  void stalledLedgerFailsNoRestore() {
    trial.agent.restoreListener =
        () -> {
          trial.agent.restoreListener = () -> {};
          trial.agent.restoreObservations.add(
              new RestoreObservation(
                  1, "database-1", RestoreObservation.Kind.ROWS_CORRECTED, 1, ""));
          trial.ledger.getProcess().pause(135_000 * Simulator.MILLISECOND);
        };

    Observations observed = trial.runToRecording().observations();

    assertThat(observed.roundsFailure()).isNull();
    assertThat(observed.getRound(1).restore()).hasSize(1);
  }

  @Test
  void operationOfALostMachineLeavesNoFailure() {
    trial.cluster.restoreListener =
        () ->
            trial.runAt(
                trial.simulator.getNowMillis() + 100,
                () -> {
                  trial.cluster.replicationFailure = timeout;
                  trial.agent.active = false;
                });

    Invalidity abort = trial.runToAbort();

    assertThat(trial.agent.segments.reconcile(abort).trial().observations().roundsFailure())
        .isNull();
  }

  private void assertOutcome(boolean recovers, RoundsFailure.Kind kind) {
    Observations observed = trial.runToRecording().observations();
    assertThat(silenced).isTrue();
    assertThat(observed.rounds()).hasSize(recovers ? 2 : 1);
    assertThat(observed.roundsFailure() == null ? null : observed.roundsFailure().kind())
        .isEqualTo(recovers ? null : kind);
  }

  /** Has an effect only once. */
  private void silenceMachine(Runnable startListener, Runnable endListener) {
    if (!silenced) {
      silenced = true;
      trial.agent.reachable = false;
      startListener.run();
      trial.runAt(
          trial.simulator.getNowMillis() + SILENCE_MILLIS,
          () -> {
            trial.agent.reachable = true;
            endListener.run();
          });
    }
  }
}
