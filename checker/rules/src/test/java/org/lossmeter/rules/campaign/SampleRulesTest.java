package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.UnplannedFault.Kind;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.Counts;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialResult.Round;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.rules.trial.MachineFaults;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.rules.trial.RoundsBuilder;

class SampleRulesTest {
  private static final List<String> HARMLESS_REASONS =
      List.of(
          "fault_missed",
          "fault_interrupted",
          "no_failover",
          "unplanned_database_fault",
          "no_acks_before_fault",
          "under_load",
          "insufficient_acks",
          "harness_stalled",
          "legacy_format");

  private final RoundsBuilder builder = new RoundsBuilder(3, 2);

  @ParameterizedTest
  @EnumSource
  void roundLeavesTheSampleOnlyWithListedReasonsAndZeroBounds(Reason reason) {
    RoundClass expected =
        HARMLESS_REASONS.contains(reason.getLabel()) ? RoundClass.EXCLUDED : RoundClass.UNRESOLVED;

    assertThat(SampleRules.classifyRound(createRound(1, 0, 0, Reason.FAULT_MISSED, reason)))
        .isEqualTo(expected);
    assertThat(SampleRules.classifyRound(createRound(1, 1, 0, reason)))
        .isEqualTo(RoundClass.UNRESOLVED);
    assertThat(
            SampleRules.mayHaveLostWrites(createRound(1, 0, 0, reason).toFindings(true, List.of())))
        .isEqualTo(expected == RoundClass.UNRESOLVED);
  }

  @Test
  void stalledRoundIsExcludedOnlyIfEveryPrimaryWasRead() {
    assertThat(
            SampleRules.classifyRound(
                createRound(1, 0, 0, Reason.HARNESS_STALLED, Reason.NOT_SETTLED)))
        .isEqualTo(RoundClass.EXCLUDED);
    assertThat(
            SampleRules.classifyRound(
                createRound(1, 0, 0, Reason.HARNESS_STALLED, Reason.UNREAD_PRIMARY)))
        .isEqualTo(RoundClass.UNCOVERED);
    assertThat(
            SampleRules.classifyRound(
                createRound(1, 1, 0, Reason.HARNESS_STALLED, Reason.NOT_SETTLED)))
        .isEqualTo(RoundClass.UNCOVERED);
    assertThat(
            SampleRules.classifyRound(
                createRound(1, 0, 0, Reason.HARNESS_STALLED, Reason.NOT_SETTLED, Reason.ANOMALY)))
        .isEqualTo(RoundClass.UNRESOLVED);
  }

  @Test
  void conclusiveRoundIsCleanOrALoss() {
    builder.addCleanRounds(1);
    TrialResult result = builder.reconcile(builder.injectFault());

    assertThat(result.rounds())
        .extracting(round -> SampleRules.classifyRound(result, round))
        .containsExactly(RoundClass.CLEAN, RoundClass.LOSS);
  }

  @Test
  void primaryThatServedClientsAndWasNotReadIsUnresolved() {
    builder.injectFault();
    builder.promoteNode(-1);
    builder.sendWrites(10, Outcome.ACKNOWLEDGED);

    assertThat(AttemptRules.assessAttempt(builder.reconcile(), null).rounds())
        .isEqualTo(new RoundTally(3, 0, 0, 0, 0, 0, 1, 1, 0));
  }

  @ParameterizedTest
  @CsvSource({
    "0,1,UNDER_LOAD,UNCOVERED",
    "1,1,UNDER_LOAD,UNRESOLVED",
    "0,2,UNDER_LOAD,UNRESOLVED",
    "0,1,NOT_SETTLED,UNRESOLVED"
  })
  void deathOfAClientExplainsOnlyItsUncoveredWrites(
      int replacedSlot, long upperBound, Reason otherReason, RoundClass expected) {
    IdentitySet uncovered = builder.sendWrites(0, 1, Outcome.UNCOVERED);
    builder.sendWrites(1, 1, Outcome.ACKNOWLEDGED);
    builder.replaceClient(replacedSlot);
    builder.injectFault();

    assertThat(
            SampleRules.classifyRound(
                builder.reconcile(uncovered),
                createRound(1, upperBound, 1, Reason.UNCOVERED_ABSENT, otherReason)))
        .isEqualTo(expected);
  }

  /** The machine fails right after the read of {@code previousRound}. */
  @ParameterizedTest
  @CsvSource({
    "database-2,1,2,0,NOT_SETTLED,EXCLUDED",
    "database-2,1,2,5,UNREAD_PRIMARY,UNCOVERED",
    "database-2,1,2,0,ANOMALY,UNRESOLVED",
    "database-2,1,1,0,NOT_SETTLED,UNRESOLVED",
    "database-2,1,3,0,NOT_SETTLED,UNRESOLVED",
    "worker-1,3,4,5,UNCOVERED_ABSENT,UNCOVERED",
    "worker-1,3,3,5,UNCOVERED_ABSENT,UNRESOLVED",
    "ledger-1,1,2,0,NOT_SETTLED,UNRESOLVED"
  })
  void failedMachineExplainsOnlyMissingVerificationInItsRound(
      String process,
      int previousRound,
      int number,
      long upperBound,
      Reason reason,
      RoundClass expected) {
    Recording recording = builder.addCleanRounds(3).build(builder.createRows());
    long millis = recording.trial().observations().getRound(previousRound).findEndMillis();
    TrialResult result =
        Reconciler.reconcile(MachineFaults.addFault(recording, Kind.AGENT_LOST, process, millis));

    assertThat(SampleRules.classifyRound(result, createRound(number, upperBound, 0, reason)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void invalidAttemptKeepsTheFindingsOfItsRounds(boolean stoppedByHarness, boolean workerFailed) {
    AttemptEvidence evidence =
        AttemptRules.assessAttempt(
            createInvalidResult(
                    stoppedByHarness
                        ? InvalidityRules.COORDINATOR_EXIT
                        : InvalidityRules.describeHarnessError(""),
                    new RoundFindings(
                        1, true, 9, 9, 2, 0, new LossBounds(3, 5), List.of(), List.of(), List.of()),
                    createRound(2, 0, 0, Reason.ANOMALY).toFindings(true, List.of()),
                    createRound(3, 1, 1, Reason.UNCOVERED_ABSENT).toFindings(true, List.of()),
                    createRound(4, 0, 0).toFindings(true, List.of()))
                .withWorkerFailureRounds(List.of(workerFailed ? 3 : 4)),
            null);

    assertThat(evidence.rounds())
        .isEqualTo(new RoundTally(3, 1, 1, 0, 0, 0, 2, workerFailed ? 1 : 2, workerFailed ? 1 : 0));
    assertThat(evidence.roundLogOnlyAcks()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"2,1,0", "3,1,1", "3,2,0"})
  void unsettledRoundOfInvalidAttemptIsUnresolvedUnlessTheMachineHadFailed(
      int firstDisturbedRound, int earlierDisturbedRound, int expectedCount) {
    TrialResult result =
        createInvalidResult(
            InvalidityRules.describeLostAgents("")
                .withFirstDisturbedRound(firstDisturbedRound)
                .withDisturbedRounds(List.of(earlierDisturbedRound)),
            createRound(2, 0, 0, Reason.NOT_SETTLED).toFindings(true, List.of()));

    assertThat(AttemptRules.assessAttempt(result, null).rounds().unresolved())
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"false,0,0", "false,1,1", "true,0,1"})
  void unreadRoundCountsBesideItsAttemptOnlyIfTheHarnessFailed(
      boolean harnessFailed, long issuedCount, int expectedCount) {
    RoundFindings unfinished =
        new RoundFindings(
            1,
            false,
            issuedCount,
            0,
            0,
            0,
            LossBounds.ZERO,
            List.of(Reason.NO_PRIMARY),
            List.of(""),
            List.of());
    TrialResult result = createInvalidResult(InvalidityRules.describeHarnessError(""), unfinished);

    assertThat(SampleRules.tallyFindings(3, result, harnessFailed).unresolved())
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    ",false,false",
    ",true,true",
    "true,false,false",
    "true,true,true",
    "false,false,true"
  })
  void faultMayHaveBegunUnlessTheRecordingRulesThatOut(
      Boolean endedBeforeFault, boolean stepObserved, boolean expected) {
    if (endedBeforeFault != null) {
      builder.invalidity =
          endedBeforeFault
              ? InvalidityRules.COORDINATOR_EXIT.markBeforeFault()
              : InvalidityRules.COORDINATOR_EXIT;
    }
    builder.addCleanRounds(stepObserved ? 1 : 0);

    assertThat(AttemptRules.assessAttempt(builder.reconcile(), null).faultBegan())
        .isEqualTo(expected);
  }

  @Test
  void talliesRecoveriesAndUnplannedLossesApart() {
    List<Round> rounds =
        List.of(
            createConclusiveRound(Verdict.ZERO_LOSS, "old", "old"),
            createConclusiveRound(Verdict.LOSS, "old", "old"),
            createConclusiveRound(Verdict.LOSS, null, null),
            createConclusiveRound(Verdict.LOSS, "old", "new", Reason.UNPLANNED_DATABASE_FAULT));

    assertThat(SampleRules.tallyRounds(5, rounds, SampleRules::classifyRound))
        .isEqualTo(new RoundTally(5, 4, 3, 2, 1, 1, 0, 0, 0));
  }

  private static Round createConclusiveRound(
      Verdict verdict, String oldPrimary, String newPrimary, Reason... reasons) {
    return new Round(
        1, verdict, List.of(reasons), List.of(), null, null, oldPrimary, newPrimary, Map.of());
  }

  private static Round createRound(int number, long upperBound, long uncovered, Reason... reasons) {
    return new Round(
        number,
        Verdict.INCONCLUSIVE,
        List.of(reasons),
        Collections.nCopies(reasons.length, ""),
        new Counts(uncovered, 0, 0, uncovered, 0, 0, 0, 0, 0, 0, 0, 0, 0, uncovered, 0),
        new LossBounds(0, upperBound),
        "old",
        "new",
        Map.of());
  }

  @Test
  void possibleLossThatFormat2PublishedIsUnresolved() {
    TrialResult imported =
        createInvalidResult(InvalidityRules.COORDINATOR_EXIT).withRoundLoss(new LossBounds(0, 1));

    assertThat(AttemptRules.assessAttempt(imported, null).rounds().unresolved()).isOne();
  }

  private TrialResult createInvalidResult(Invalidity invalidity, RoundFindings... findings) {
    builder.invalidity = invalidity;
    return TrialResult.createInvalid(invalidity, builder.reconcile().trial(), List.of(findings));
  }
}
