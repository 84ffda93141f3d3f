package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.recording.observation.RoundsFailure.Kind;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.campaign.RoundClass;
import org.lossmeter.rules.campaign.SampleRules;

/**
 * The first of three rounds is read by 5,100 ms. An operation then fails from 5,200 to 9,000 ms.
 */
class EarlyEndRulesTest {
  private final RoundsBuilder builder = new RoundsBuilder(3, 1).addCleanRounds(1);

  EarlyEndRulesTest() {
    builder.earlyEnd = "read 9 of 8 rows";
    builder.topology =
        ObservationFactory.describeTopology(
            List.of(
                "database-1", "database-2", "database-3", "ledger-1", "worker-1", "controller-1"));
  }

  @ParameterizedTest
  @CsvSource({
    "CHECKPOINT, CLEAN",
    "NO_SINGLE_PRIMARY, UNRESOLVED",
    "READ, UNRESOLVED",
    "RESTORE, UNRESOLVED",
    "REPLICATION, UNRESOLVED"
  })
  void failureOfTheDatabaseIsUnresolvedAlthoughTheFinalReadSucceeds(
      Kind kind, RoundClass expected) {
    assertThat(classifyRound(kind)).isEqualTo(expected);
    assertThat(builder.reconcile().rounds().get(0).reasonDetails().contains("read 9 of 8 rows"))
        .isEqualTo(expected == RoundClass.UNRESOLVED);
  }

  @ParameterizedTest
  @CsvSource({
    "AGENT_RESTARTED, worker-1, 5100",
    "AGENT_RESTARTED, worker-1, 8999",
    "AGENT_RESTARTED, worker-1, 9000",
    "AGENT_RESTARTED, ledger-1, 8000",
    "AGENT_UNREACHABLE, worker-1, 8000"
  })
  void noFailureOfAMachineExplainsARecordedFailure(
      UnplannedFault.Kind kind, String process, long startMillis) {
    builder.unplannedFaults.add(new UnplannedFault(kind, process, "", startMillis, 9_500L));
    assertThat(classifyRound(Kind.READ)).isEqualTo(RoundClass.UNRESOLVED);
  }

  @ParameterizedTest
  @CsvSource({
    "controller-1, 5000, 8000, CLEAN",
    "controller-1, 5000, 5100, UNRESOLVED",
    "controller-1, 9000, 9500, CLEAN",
    "controller-1, 9001, 9500, UNRESOLVED",
    "ledger-1, 5000, 8000, UNRESOLVED"
  })
  void onlyAnOverlappingHarnessStepOnThePathExplainsARead(
      String target, long startMillis, long endMillis, RoundClass expected) {
    builder.harnessSteps.add(
        ObservationFactory.createStep(
            "harness",
            "signal",
            List.of(target),
            List.of(),
            startMillis,
            endMillis,
            StepObservation.Status.APPLIED,
            "",
            List.of()));
    assertThat(classifyRound(Kind.READ)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"6100, CLEAN", "6099, UNRESOLVED"})
  void onlyAnEarlierPromotionExplainsARestore(long endMillis, RoundClass expected) {
    builder.promoteNode(1);
    builder.roundsFailure = new RoundsFailure(Kind.RESTORE, 5_200, endMillis);
    assertThat(classifyRound()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {8_000, 9_000})
  void machineFailureExplainsNoFinalReadAfterARecordedFailure(long startMillis) {
    builder.roundsFailure = new RoundsFailure(Kind.READ, 5_200, 9_000);
    builder.unplannedFaults.add(
        new UnplannedFault(UnplannedFault.Kind.AGENT_LOST, "database-2", "", startMillis, 9_500L));
    assertThat(
            HarnessFailureRules.attributeReadFailure(
                    builder.build(builder.createRows()).trial(),
                    InvalidityRules.describeFailedRead("timeout"))
                .reason())
        .isEqualTo(Reason.FINAL_READ_FAILED);
  }

  @ParameterizedTest
  @CsvSource({
    "FINAL_READ_FAILED, true, READ",
    "FINAL_READ_FAILED, false, CHECKPOINT",
    "NO_PRIMARY, false, NO_SINGLE_PRIMARY"
  })
  void failedReadIsACheckpointFailureOnlyBeforeItsScan(
      Reason reason, boolean scanStarted, Kind expected) {
    assertThat(EarlyEndRules.classifyRead(new Invalidity(reason, ""), scanStarted))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {4_000, 6_000})
  void machineFailureLeavesTheFinding(long millis) {
    builder.addCleanRounds(1).roundsFailure = new RoundsFailure(Kind.RESTORE, 9_300, 12_000);
    builder.unplannedFaults.add(
        new UnplannedFault(
            UnplannedFault.Kind.AGENT_RESTARTED, "worker-1", "", millis, millis + 1));

    builder.invalidity = InvalidityRules.UNFINISHED;

    RoundFindings findings = builder.reconcile().roundFindings().get(1);

    assertThat(findings.number()).isEqualTo(2);
    assertThat(findings.finished()).isTrue();
    assertThat(SampleRules.mayHaveLostWrites(findings)).isTrue();
  }

  private RoundClass classifyRound(Kind kind) {
    builder.roundsFailure = new RoundsFailure(kind, 5_200, 9_000);
    return classifyRound();
  }

  private RoundClass classifyRound() {
    TrialResult result = builder.reconcile();
    return SampleRules.classifyRound(result, result.rounds().get(0));
  }
}
