package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Invalidity.Cause;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.recording.observation.UnplannedFault.Kind;

class HarnessFailureRulesTest {
  private static final Invalidity NO_PRIMARY =
      InvalidityRules.describeUnreadableCluster(List.of(), List.of());
  private static final Invalidity ERROR = InvalidityRules.describeHarnessError("error");

  @ParameterizedTest
  @CsvSource({
    "AGENT_LOST,AGENT_LOST",
    "AGENT_RESTARTED,AGENT_LOST",
    "DISK_FULL,DISK_FULL",
    "AGENT_UNREACHABLE,",
    "EXITED,",
    "STOPPED,",
    "REPLICATION_DOWN,"
  })
  void onlyAFailedMachineIsEvidence(Kind kind, Cause expectedCause) {
    Invalidity attributed =
        attributeFailure(createRecording(kind, "database-2", 3_500), NO_PRIMARY);

    assertThat(attributed.cause()).isEqualTo(expectedCause);
    assertThat(attributed.reason())
        .isEqualTo(expectedCause == null ? Reason.NO_PRIMARY : Reason.HARNESS_FAILED);
    assertThat(attributed.beforeFault()).isFalse();
    assertThat(createRules(kind, false, "database-2").findFatalFailure().map(Invalidity::cause))
        .isEqualTo(Optional.ofNullable(expectedCause));
  }

  @ParameterizedTest
  @CsvSource({
    "ledger-1,false,false",
    "controller,false,true",
    "worker-1,true,true",
    "database-2,true,true",
    "failover-manager,true,true"
  })
  void consequencesDependOnWhatTheMachineHosted(
      String process, boolean endsAttempt, boolean explainsError) {
    HarnessFailureRules rules = createRules(Kind.AGENT_LOST, false, process);
    Recording recording = createRecording(Kind.AGENT_LOST, process, 3_500);

    assertThat(rules.findFatalFailure().isPresent()).isEqualTo(endsAttempt);
    assertThat(rules.attributeError(ERROR).cause() != null).isEqualTo(explainsError);
    assertThat(attributeFailure(recording, InvalidityRules.describeFailedRead("")).cause() != null)
        .isEqualTo(explainsError);
    assertThat(attributeFailure(recording, NO_PRIMARY).cause() != null).isEqualTo(explainsError);
  }

  @Test
  void onlyAMajorityOfLedgerMachinesExplainsAnError() {
    assertThat(createRules(Kind.DISK_FULL, false, "ledger-1", "ledger-1").attributeError(ERROR))
        .isEqualTo(ERROR);
    assertThat(
            createRules(Kind.DISK_FULL, false, "ledger-1", "ledger-2")
                .attributeError(ERROR)
                .cause())
        .isEqualTo(Cause.DISK_FULL);
  }

  @Test
  void namesAnInterruptionAndTwoPrimaries() {
    assertThat(InvalidityRules.describeInterruption("a signal").cause())
        .isEqualTo(Cause.INTERRUPTED);
    assertThat(InvalidityRules.describeUnreadableCluster(List.of("a", "b"), List.of()).reason())
        .isEqualTo(Reason.MULTIPLE_PRIMARIES);
  }

  @Test
  void keepsWhatIsAlreadyKnownOfAFailure() {
    HarnessFailureRules rules = createRules(Kind.DISK_FULL, false, "worker-1");

    assertThat(rules.attributeError(InvalidityRules.COORDINATOR_EXIT).cause())
        .isEqualTo(Cause.INTERRUPTED);
    assertThat(rules.attributeError(InvalidityRules.describeLostAgents("")).cause())
        .isEqualTo(Cause.AGENT_LOST);
    assertThat(rules.attributeError(InvalidityRules.describeMajorityLoss("")).reason())
        .isEqualTo(Reason.LEDGER_MAJORITY_LOST);
    assertThat(rules.attributeError(ERROR.markBeforeFault()).beforeFault()).isTrue();
  }

  /** The effects end at 3 s, and the deadline is 30 s. */
  @ParameterizedTest
  @CsvSource({"32999,false,true", "33000,false,false", "33000,true,true"})
  void failureAfterAMissedFailoverExemptsNothing(
      long millis, boolean hadPrimary, boolean expectedExempt) {
    Recording recording =
        MachineFaults.editTrial(
            createRecording(Kind.AGENT_LOST, "database-2", millis),
            trial -> {
              if (!hadPrimary) {
                trial.withArray("/observations/roles").removeAll();
              }
            });

    assertThat(attributeFailure(recording, NO_PRIMARY).cause() != null).isEqualTo(expectedExempt);
  }

  /** The machines pause from 10 s to 40 s, and one fails just before the next reply. */
  @ParameterizedTest
  @CsvSource({"database-2, 2, false", "database-2, 3, true", "database-3, 3, true"})
  void silenceOfAPrimaryThatKeepsItsRoleIsNoMissedFailover(
      String node, long term, boolean expected) {
    RoleHistory history =
        new RoleHistory(
            List.of(
                new RoleObservation(
                    5_000, "database-2", NodeRole.PRIMARY, 2, "process", null, false),
                RoleObservation.ofRole(10_000, "database-2", NodeRole.UNREACHABLE),
                new RoleObservation(40_002, node, NodeRole.PRIMARY, term, "process", null, false)));

    assertThat(
            HarnessFailureRules.hadMissedFailover(
                history, RoundObservation.NONE.withEffectsEndMillis(3_000L), 30_000, 40_000))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,true"})
  void ledgerNodesFormAFailedMajorityOnlyInOneRound(int firstFaultRound, boolean expectedExempt) {
    Recording recording = new RoundsBuilder(3, 1).addCleanRounds(3).build(ReadRows.empty());
    Observations observed = recording.trial().observations();
    Recording first =
        MachineFaults.addFault(
            recording,
            Kind.AGENT_RESTARTED,
            "ledger-1",
            observed.getRound(firstFaultRound).findEndMillis());
    Recording both =
        MachineFaults.addFault(
            first, Kind.AGENT_RESTARTED, "ledger-2", observed.getRound(2).findEndMillis());

    assertThat(HarnessFailureRules.of(both.trial()).attributeError(ERROR).cause() != null)
        .isEqualTo(expectedExempt);
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,true"})
  void failureThatTheAttemptOutlastedExemptsNothing(int previousRound, boolean expectedExempt) {
    Recording recording = new RoundsBuilder(3, 1).addCleanRounds(3).build(ReadRows.empty());
    long millis = recording.trial().observations().getRound(previousRound).findEndMillis();
    Recording restarted =
        MachineFaults.addFault(recording, Kind.AGENT_RESTARTED, "controller", millis);

    assertThat(attributeFailure(restarted, NO_PRIMARY).cause() != null).isEqualTo(expectedExempt);
    assertThat(HarnessFailureRules.of(restarted.trial()).attributeError(ERROR).cause() != null)
        .isEqualTo(expectedExempt);
  }

  /** An external step hits database-1 at 3 s. */
  @ParameterizedTest
  @CsvSource({
    "database-1,3500,,false",
    "failover-manager,3500,,false",
    "database-1,1000,,true",
    "database-2,3500,,true",
    "failover-manager,3500,staging,true"
  })
  void machineThatAnExternalStepHitIsNoEvidence(
      String process, long millis, String attachedCluster, boolean expectedExempt) {
    Recording recording =
        MachineFaults.editTrial(
            createRecording(Kind.AGENT_LOST, process, millis),
            trial -> {
              trial
                  .withObject("/observations/rounds/0/steps/0")
                  .put("action", "external")
                  .putPOJO("properties", ObservationFactory.describeAction("external"));
              trial.withObject("/placement").put("failover-manager", "machine of database-1");
              trial.withObject("/settings/database").put("cluster", attachedCluster);
            });

    assertThat(attributeFailure(recording, NO_PRIMARY).cause() != null).isEqualTo(expectedExempt);
  }

  @Test
  void signalDoesNotExplainTheLossOfItsTargetsMachine() {
    assertThat(
            attributeFailure(createRecording(Kind.AGENT_LOST, "database-1", 3_500), NO_PRIMARY)
                .cause())
        .isEqualTo(Cause.AGENT_LOST);
  }

  @ParameterizedTest
  @CsvSource({"database-1,DEADLINE_MISSED", "worker-1,HARNESS_FAILED"})
  void runningAttemptWithExternalStepsCountsOnlyHarnessMachines(
      String process, Reason expectedReason) {
    assertThat(
            createRules(Kind.AGENT_LOST, true, process)
                .attributeError(InvalidityRules.describeMissedDeadline(""))
                .reason())
        .isEqualTo(expectedReason);
  }

  @Test
  void failedStepExplainsAMissingPrimaryButNoFailedRead() {
    Recording recording = createFailedStep();

    assertThat(attributeFailure(recording, NO_PRIMARY).cause()).isEqualTo(Cause.STEP_FAILED);
    assertThat(attributeFailure(recording, InvalidityRules.describeFailedRead("")).cause())
        .isNull();
  }

  @Test
  void stalledStepExplainsAMissingPrimaryOnlyIfItWasToPromoteOne() {
    assertThat(attributeFailure(createStalledStep("promote"), NO_PRIMARY).cause())
        .isEqualTo(Cause.STEP_FAILED);
    assertThat(attributeFailure(createStalledStep("signal"), NO_PRIMARY).cause()).isNull();
  }

  @Test
  void threeConsecutiveRoundsWithFailedStepsEndTheTrial() {
    RoundObservation failed = createFailedStep().trial().observations().getRound(1);

    assertThat(HarnessFailureRules.keepsFailingSteps(List.of(failed, failed))).isFalse();
    assertThat(
            HarnessFailureRules.keepsFailingSteps(
                List.of(failed, RoundObservation.NONE, failed, failed)))
        .isFalse();
    assertThat(HarnessFailureRules.keepsFailingSteps(List.of(failed, failed, failed))).isTrue();
  }

  @Test
  void namesTheFirstRoundThatWasReadAfterTheFailure() {
    Recording recording = new RoundsBuilder(3, 1).addCleanRounds(3).build(ReadRows.empty());
    long millis = recording.trial().observations().getRound(1).findEndMillis();
    Recording withLaterFailure =
        MachineFaults.addFault(recording, Kind.DISK_FULL, "database-2", millis + 5_000);
    TrialRecord trial =
        MachineFaults.addFault(withLaterFailure, Kind.DISK_FULL, "database-1", millis).trial();

    assertThat(
            HarnessFailureRules.of(trial).findFatalFailure().map(Invalidity::firstDisturbedRound))
        .contains(2);
  }

  @ParameterizedTest
  @CsvSource({"1,[1]", "2,[2]", "3,[]"})
  void disturbedRoundsAreThoseWithAReadAndAFailure(int number, String expected) {
    List<RoundObservation> rounds =
        new ArrayList<>(
            new RoundsBuilder(3, 1)
                .addCleanRounds(3)
                .build(ReadRows.empty())
                .trial()
                .observations()
                .rounds()
                .subList(0, Math.max(2, number)));
    if (number == 3) {
      rounds.set(2, rounds.get(2).withRead(null));
    }
    long millis = rounds.get(number - 1).findFirstInjection().orElseThrow().startMillis();
    UnplannedFault fault =
        new UnplannedFault(Kind.AGENT_LOST, "controller", "", millis - 1, millis);
    HarnessFailureRules rules =
        new HarnessFailureRules(MachineFaults.TOPOLOGY, List.of(fault), rounds);

    assertThat(rules.addDisturbedRounds(InvalidityRules.describeMajorityLoss("")).disturbedRounds())
        .hasToString(expected);
  }

  @Test
  void failureInTheFirstOfTwoRoundsExplainsNoLaterError() {
    Recording recording = new RoundsBuilder(3, 1).addCleanRounds(2).build(ReadRows.empty());
    TrialRecord trial = MachineFaults.addFault(recording, Kind.AGENT_LOST, "controller", 0).trial();
    Invalidity error = InvalidityRules.describeHarnessError("");

    assertThat(HarnessFailureRules.of(trial).attributeError(error)).isEqualTo(error);
  }

  @ParameterizedTest
  @CsvSource({"59999,false", "60000,true"})
  void agentIsLostAfterItsLease(long silenceMillis, boolean expected) {
    assertThat(HarnessFailureRules.isLost(Duration.ofMillis(silenceMillis))).isEqualTo(expected);
  }

  private static Recording createStalledStep(String action) {
    return MachineFaults.editTrial(
        createRecording(Kind.EXITED, "ledger-1", 0),
        trial ->
            trial
                .withObject("/observations/rounds/0/steps/0")
                .put("action", action)
                .put("status", "unconfirmed")
                .put("failure", "agent_stalled"));
  }

  private static Recording createFailedStep() {
    return MachineFaults.editTrial(
        createRecording(Kind.EXITED, "ledger-1", 0),
        trial -> trial.withObject("/observations/rounds/0/steps/0").put("status", "failed"));
  }

  private static HarnessFailureRules createRules(
      Kind kind, boolean externalSteps, String... processes) {
    return HarnessFailureRules.ofRunningAttempt(
        MachineFaults.TOPOLOGY,
        Stream.of(processes).map(process -> new UnplannedFault(kind, process, "")).toList(),
        List.of(),
        externalSteps);
  }

  private static Recording createRecording(Kind kind, String process, long millis) {
    RoundsBuilder builder = new RoundsBuilder(1, 1);
    builder.injectFault();
    return MachineFaults.editTrial(
        MachineFaults.addFault(builder.build(ReadRows.empty()), kind, process, millis),
        trial -> {
          trial.withObject("/settings/failover").put("deadline", "30s");
          trial.withObject("/observations/rounds/0").remove("read");
        });
  }

  private static Invalidity attributeFailure(Recording recording, Invalidity failure) {
    return HarnessFailureRules.attributeReadFailure(recording.trial(), failure);
  }
}
