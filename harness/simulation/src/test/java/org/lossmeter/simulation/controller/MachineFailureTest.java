package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.campaign.AttemptRules;

/**
 * No node is promoted after the primary's death at 10 s, so only evidence can exempt the attempt.
 */
class MachineFailureTest {
  private final FakeTrial trial = new FakeTrial("load.duration=5m");

  @ParameterizedTest
  @ValueSource(longs = {14_000, 55_000})
  void slowAgentDoesNotExplainMissingPrimary(long silenceMillis) {
    FakeTrial brief = new FakeTrial();
    brief.runAt(39_000, () -> brief.agent.reachable = false);
    brief.runAt(39_000 + silenceMillis, () -> brief.agent.reachable = true);

    assertThat(brief.runToRecording().invalidity().reason()).isEqualTo(Reason.NO_PRIMARY);
  }

  @Test
  void agentThatStaysSilentForItsLeaseExplainsMissingPrimary() {
    FakeTrial brief = new FakeTrial();
    brief.runAt(11_000, () -> brief.agent.reachable = false);

    assertThat(brief.runToAbort().cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
  }

  @ParameterizedTest
  @CsvSource({
    "restart,AGENT_LOST,21000",
    "refusal,AGENT_LOST,21000",
    "stop,AGENT_LOST,21000",
    "silence,AGENT_LOST,81000",
    "disk,DISK_FULL,21000"
  })
  void failedMachineEndsLoadEarly(
      String failure, Invalidity.Cause expectedCause, long latestEndMillis) {
    trial.runAt(11_000, () -> failMachine(failure));

    Invalidity abort = trial.runToAbort();

    assertThat(abort.cause()).isEqualTo(expectedCause);
    assertThat(abort.beforeFault()).isFalse();
    assertThat(trial.simulator.getNowMillis()).isLessThan(latestEndMillis);
  }

  /** The rounds end between the periodic polls at 0 and 10 s. */
  @ParameterizedTest
  @CsvSource({"VOLUME_FAILED,VOLUME_FAILED", "DISK_FULL,DISK_FULL", "AGENT_RESTARTED,AGENT_LOST"})
  void failedMachineThatDegradesTheFirstRoundEndsTheAttempt(
      UnplannedFault.Kind kind, Invalidity.Cause expectedCause) {
    FakeTrial brief = new FakeTrial("fault.at=5s");
    brief.runAt(
        1_000,
        () -> {
          brief.agent.machineFault = kind;
          brief.cluster.replicationFailure = new IOException("database-2 is unreachable");
        });

    Invalidity abort = brief.runToAbort();

    assertThat(abort.cause()).isEqualTo(expectedCause);
    assertThat(abort.beforeFault()).isTrue();
  }

  /** The first poll that times out starts at 20 s. */
  @Test
  void pollsThatTimeOutCountAsSilence() {
    trial.runAt(11_000, () -> failMachine("timeout"));

    assertThat(trial.runToAbort().cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
    assertThat(trial.simulator.getNowMillis()).isBetween(71_000L, 86_000L);
  }

  @Test
  void silentMachineThatFailsAReadEndsAttemptBeforeTheSeal() {
    FakeTrial rounds = new FakeTrial("fault.count=2", "fault.varied=false");
    rounds.agent.killListener =
        () -> rounds.electAt(rounds.simulator.getNowMillis() + 3_000, "database-2", 2);
    rounds.readListener =
        () -> {
          rounds.agent.reachable = false;
          throw new IllegalStateException("the read timed out");
        };
    rounds.agent.failure = null;

    assertThat(rounds.runToAbort().cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
    assertThat(rounds.streamsReplayed).isFalse();
  }

  @Test
  void liftIsRepeatedUntilASilentAgentReplies() {
    FakeTrial paused =
        new FakeTrial("fault.steps=[{name: fault, action: link-stall, target: primary}]");
    paused.agent.failure = null;
    paused.runAt(11_000, () -> paused.agent.reachable = false);
    paused.electAt(13_000, "database-2", 2);
    paused.runAt(13_000, () -> paused.cluster.setReplica("database-1", 2, "database-2"));
    paused.runAt(51_000, () -> paused.agent.reachable = true);

    assertThat(paused.runRound().effectsEndMillis()).isBetween(51_000L, 57_000L);
  }

  @Test
  void pauseOfTheControllerIsNoSilenceOfAnAgent() {
    trial.runAt(15_000, () -> failMachine("silence"));
    trial.runAt(25_500, () -> trial.stopController(100_000));
    trial.runAt(105_000, () -> trial.agent.reachable = true);

    assertThat(trial.runToRecording().invalidity().reason()).isEqualTo(Reason.NO_PRIMARY);
  }

  @Test
  void replacementOnRestartedAgentEndsAttempt() {
    trial.runAt(
        11_000,
        () -> {
          failMachine("restart");
          trial.startController();
        });

    assertThat(trial.runToAbort().cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
  }

  @ParameterizedTest
  @CsvSource({
    "restart,true,AGENT_LOST",
    "restart,false,AGENT_LOST",
    "refusal,false,AGENT_LOST",
    "disk,false,DISK_FULL"
  })
  void failureAfterMissedFailoverExemptsNothing(
      String failure, boolean takeover, Invalidity.Cause expectedCause) {
    FakeAgent survivingAgent = trial.moveToOwnAgent("ledger-3");
    trial.runAt(
        100_000,
        () -> {
          failMachine(failure);
          if (takeover) {
            trial.startController();
          }
        });

    Invalidity abort = trial.runToAbort();

    assertThat(abort.cause()).isEqualTo(expectedCause);
    TrialResult result = survivingAgent.segments.reconcile(abort);
    assertThat(result.roundFindings()).hasSize(1);
    assertThat(result.roundFindings().get(0).reasons()).containsExactly(Reason.NO_PRIMARY);
    assertThat(AttemptRules.assessAttempt(result, null).rounds().unresolved()).isEqualTo(1);
  }

  @Test
  void lossOfEveryAgentAfterMissedFailoverExemptsNothing() {
    trial.runAt(100_000, () -> failMachine("refusal"));

    Invalidity abort = trial.runToAbort();

    assertThat(abort.reason()).isEqualTo(Reason.FINAL_READ_FAILED);
    assertThat(abort.detail()).contains("no agent could store");
    TrialResult result = trial.agent.segments.reconcile(abort);
    assertThat(result.roundFindings().get(0).reasons()).containsExactly(Reason.NO_PRIMARY);
    AttemptEvidence evidence = AttemptRules.assessAttempt(result, null);
    assertThat(evidence.faultBegan()).isTrue();
    assertThat(evidence.stoppedByHarness()).isFalse();
  }

  private void failMachine(String failure) {
    switch (failure) {
      case "restart" -> trial.agent.machineFault = UnplannedFault.Kind.AGENT_RESTARTED;
      case "disk" -> trial.agent.machineFault = UnplannedFault.Kind.DISK_FULL;
      case "stop" -> trial.agent.active = false;
      case "silence" -> trial.agent.reachable = false;
      case "timeout" -> {
        trial.agent.reachable = false;
        trial.agent.failure = null;
      }
      case "refusal" -> {
        trial.agent.reachable = false;
        trial.agent.failure = new IOException(new ConnectException("Connection refused"));
      }
      default -> throw new IllegalArgumentException("failure is " + failure);
    }
  }
}
