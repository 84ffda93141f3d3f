package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.ServerObservation;

class SetupTest {
  private final FakeTrial trial = new FakeTrial();

  @Test
  void permanentErrorEndsTheAttemptWithoutARetry() {
    trial.cluster.replicationFailure = new PermanentSetupException("database-1: TLS is required");

    assertThat(trial.runToAbort())
        .isEqualTo(
            new Invalidity(Reason.HARNESS_FAILED, "database-1: TLS is required").markBeforeFault());
    assertThat(trial.cluster.confirmationCount).isEqualTo(1);
  }

  @Test
  void permanentErrorOfALoadConnectionEndsTheAttempt() {
    trial.worker.setupFailure = "database-1: no pg_hba.conf entry";

    assertThat(trial.runToAbort().detail()).isEqualTo("database-1: no pg_hba.conf entry");
    assertThat(trial.simulator.getNowMillis()).isZero();
  }

  @Test
  void transientErrorIsRetriedWithGrowingDelays() {
    trial.cluster.replicationFailure = new IOException("no replica is connected");

    assertThat(trial.runToAbort().detail())
        .isEqualTo("set-up did not succeed within 3m: no replica is connected");
    assertThat(trial.cluster.confirmationCount).isBetween(50, 150);
  }

  @Test
  void controllerThatLeftALostMachineDoesNotRetrySetUp() {
    trial.cluster.replicationFailure = new IOException("database-1 is down");
    FakeAgent lostAgent = trial.moveToOwnAgent("database-1");
    trial.runAt(1_000, trial::killController);
    trial.runAt(1_000, () -> lostAgent.reachable = false);
    trial.runAt(20_000, () -> trial.moveControllerFrom("database-1", 19_000));

    Invalidity abort = trial.runToAbort();

    assertThat(abort.cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
    assertThat(abort.beforeFault()).isTrue();
    assertThat(trial.simulator.getNowMillis()).as("virtual milliseconds").isLessThan(25_000);
  }

  @Test
  void serverChangeThatEndsWithThePrimaryIsRecorded() {
    trial.runAt(9_990, () -> trial.cluster.version = "2");
    trial.agent.killListener = () -> trial.cluster.version = "1";
    trial.electAt(13_000, "database-2", 2);

    trial.runToRecording();

    assertThat(trial.getObservations().finalServers())
        .extracting(ServerObservation::version)
        .contains("2");
  }

  @Test
  void settingChangeBeforeTheFaultSurvivesATakeover() {
    trial.runAt(9_990, () -> trial.cluster.fsync = "off");
    trial.agent.killListener = () -> trial.cluster.fsync = "on";
    trial.runAt(12_000, trial::startController);
    trial.electAt(13_000, "database-2", 2);

    trial.runToRecording();

    assertSettingChangeIsRecorded();
  }

  @Test
  void settingChangeBetweenTwoQueriesIsRecorded() {
    trial.runAt(4_000, () -> trial.cluster.fsync = "off");
    trial.runAt(9_990, () -> trial.cluster.fsync = "on");
    trial.electAt(13_000, "database-2", 2);

    trial.runToRecording();

    KnownIssue.expectStatedLimit(
        "transient-setting-change",
        "could not find the following element(s): [\"off\"]",
        this::assertSettingChangeIsRecorded);
  }

  private void assertSettingChangeIsRecorded() {
    assertThat(trial.getObservations().finalServers())
        .extracting(server -> server.settings().get("fsync"))
        .contains("off");
  }

  @Test
  void serversAreDescribedAtSetupAndAtTheRead() {
    trial.electAt(13_000, "database-2", 2);
    trial.runAt(14_000, () -> trial.cluster.version = "2");

    trial.runToRecording();

    assertThat(trial.getObservations().servers())
        .extracting(ServerObservation::version)
        .containsExactly("1", "1", "1");
    assertThat(trial.getObservations().finalServers())
        .extracting(ServerObservation::version)
        .containsExactly("2", "2");
  }

  @ParameterizedTest
  @ValueSource(longs = {9_000, 11_000})
  void abortSaysWhetherTheFaultHadBegun(long lossMillis) {
    trial.runAt(lossMillis, () -> trial.ledger.awaitMajorityLoss().complete("two nodes are dead"));

    Invalidity abort = trial.runToAbort();

    assertThat(abort.reason()).isEqualTo(Reason.LEDGER_MAJORITY_LOST);
    assertThat(abort.beforeFault())
        .isEqualTo(lossMillis < 10_000)
        .isNotEqualTo(trial.agent.faultBegan);
  }
}
