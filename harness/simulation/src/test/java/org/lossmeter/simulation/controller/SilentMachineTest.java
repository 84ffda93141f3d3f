package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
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

  /** The primary is killed at 10 s, and the deadline is 30 s. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void outageOfAWorkersMachineRestartsNoDeadline(boolean diskOnly) {
    FakeTrial delayed = createTrialWithElectionAt(60_000);
    FakeAgent workerAgent = delayed.moveToOwnAgent("worker-1");
    delayed.runAt(33_000, () -> workerAgent.healthy = false);
    delayed.runAt(33_000, () -> workerAgent.reachable = diskOnly);
    delayed.runAt(37_000, () -> workerAgent.healthy = true);
    delayed.runAt(37_000, () -> workerAgent.reachable = true);

    delayed.runToRecording();

    assertThat(listExpiryTimes(delayed)).isNotEmpty().allMatch(millis -> millis < 60_000);
  }

  @Test
  void onlyPathsWithinTheSystemUnderTestAreProbed() {
    FakeAgent workerAgent = trial.moveToOwnAgent("worker-1");
    FakeAgent managerAgent = trial.moveToOwnAgent("failover-manager");

    trial.runToRecording();

    assertThat(workerAgent.probedPeers).isEmpty();
    assertThat(managerAgent.probedPeers)
        .containsExactly(trial.getPlan().getProcess("database-1").agent());
  }

  @Test
  void recurringOutagesRestartADeadlineOnlyTwice() {
    FakeTrial delayed = createTrialWithElectionAt(150_000);
    scheduleDiskStalls(delayed, delayed.agent);

    delayed.runToRecording();

    assertThat(listExpiryTimes(delayed)).isNotEmpty().allMatch(millis -> millis < 105_000);
  }

  /** A try of the restore takes about 2 minutes. */
  @ParameterizedTest
  @CsvSource({"worker-1, 200000", "failover-manager, 500000"})
  void recurringDiskStallsHideNoFailedRestore(String process, long recoveryMillis) {
    scheduleDiskStalls(trial, trial.moveToOwnAgent(process));
    trial.cluster.restoreFailure = timeout;
    trial.runAt(recoveryMillis, () -> trial.cluster.restoreFailure = null);

    assertThat(trial.runToRecording().observations().roundsFailure())
        .extracting(RoundsFailure::kind)
        .isEqualTo(RoundsFailure.Kind.RESTORE);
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

  private static FakeTrial createTrialWithElectionAt(long millis) {
    FakeTrial delayed = FakeTrial.ofRounds(2);
    delayed.electAt(millis, "database-2", 2);
    delayed.runAt(millis + 1_000, delayed::electAfterEachKill);
    return delayed;
  }

  private static void scheduleDiskStalls(FakeTrial running, FakeAgent agent) {
    for (long millis = 12_000; millis < 600_000; millis += 10_000) {
      running.runAt(millis, () -> agent.healthy = false);
      running.runAt(millis + 2_000, () -> agent.healthy = true);
    }
  }

  private static List<Long> listExpiryTimes(FakeTrial ended) {
    return ended.agent.segments.listSegments().stream()
        .flatMap(segment -> segment.recording().events().stream())
        .filter(event -> event.kind().equals(EventKinds.DEADLINE_EXPIRED))
        .map(event -> event.readNumber(Event.MILLIS, Long.MAX_VALUE))
        .toList();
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
