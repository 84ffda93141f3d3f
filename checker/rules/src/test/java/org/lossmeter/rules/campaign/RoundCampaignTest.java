package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.rules.history.SyntheticHistory;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.rules.trial.RoundsBuilder;

/** How a campaign counts the rounds of its attempts. */
class RoundCampaignTest {
  private static final int ROUND_COUNT = 120;

  private final CampaignModel campaign = new CampaignModel();
  private final List<TrialSummary> trials = campaign.trials;
  private int attemptCount;

  @Test
  void inconclusiveRoundsAreNoEvidenceAndDoNotPreventYes() {
    IntStream.range(0, 3).forEach(index -> addTrial(runRounds(2).reconcile()));
    CampaignRow row = assertCampaign(Verdict.ZERO_LOSS, Answer.YES);
    assertThat(row.totals().failovers()).isEqualTo(354);
    assertThat(row.totals().inconclusiveRounds()).isEqualTo(6);
    assertThat(row.lossProbabilityBound()).isEqualTo(CampaignModel.computeUpperBound(0, 354));
    assertThat(row.trialLossProbabilityBound()).isEqualTo(CampaignModel.computeUpperBound(0, 3));
  }

  @ParameterizedTest
  @CsvSource({"12,ZERO_LOSS", "13,INCONCLUSIVE"})
  void trialNeedsNinetyPercentOfItsRounds(int missedCount, Verdict expected) {
    addTrial(runRounds(missedCount).reconcile());
    assertCampaign(expected, Answer.NOT_YET);
  }

  @Test
  void rerunKeepsTheRoundsBeforeAnEarlyEnd() {
    addTrial(
        new RoundsBuilder(ROUND_COUNT, 1).addCleanRounds(30).reconcile(), runRounds(0).reconcile());
    assertThat(assertCampaign(Verdict.ZERO_LOSS, Answer.NOT_YET).totals().failovers())
        .isEqualTo(150);
  }

  @Test
  void roundWithUpperBoundAboveZeroCountsAsLossInTheBound() {
    RoundsBuilder builder = runRounds(0);
    addTrial(builder.reconcile(builder.sendWrites(1, Outcome.UNCOVERED)), runRounds(0).reconcile());
    assertThat(assertCampaign(Verdict.INCONCLUSIVE, Answer.NOT_YET).lossProbabilityBound())
        .isEqualTo(CampaignModel.computeUpperBound(1, 240));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lossBeforeLedgerFailureSurvivesRerun(boolean recorded) {
    RoundsBuilder builder = new RoundsBuilder(ROUND_COUNT, 1);
    builder.invalidity = new Invalidity(Reason.LEDGER_MAJORITY_LOST, "");
    SegmentList segments = new SegmentList();
    if (recorded) {
      builder.finishRound(builder.createRows(builder.injectFault()), false);
    } else {
      segments.addSegment(
          new SyntheticHistory(builder.build(ReadRows.empty()).trial().settings()).closeRound(10));
    }
    Recording recording = builder.build(ReadRows.empty());
    addTrial(
        Reconciler.reconcile(
            recorded
                ? recording
                : UncommittedHistory.createRecording(recording.trial(), List.of(), segments)),
        runRounds(0).reconcile());
    assertThat(assertCampaign(Verdict.LOSS, Answer.NO).lossBounds())
        .isEqualTo(new LossBounds(10, 10));
  }

  @Test
  void cleanRoundsOfInvalidAttemptAreNoEvidence() {
    RoundsBuilder builder = runRounds(0);
    builder.invalidity = new Invalidity(Reason.LEDGER_MAJORITY_LOST, "");
    addTrial(Reconciler.reconcile(builder.build(ReadRows.empty())), runRounds(0).reconcile());
    assertThat(assertCampaign(Verdict.ZERO_LOSS, Answer.NOT_YET).totals().failovers())
        .isEqualTo(ROUND_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyTheRoundWithAnUnplannedFaultLeavesThePlannedRow(boolean plannedLoss) {
    RoundsBuilder builder = new RoundsBuilder(2, 1);
    IdentitySet first = builder.injectFault();
    IdentitySet plannedLost = plannedLoss ? first : new IdentitySet();
    builder.finishRound(builder.createRows(plannedLost), false);
    IdentitySet second = builder.injectFault();
    builder.finishRound(builder.createRows(plannedLost, second), false);
    long promotionMillis =
        builder
            .reconcile(plannedLost, second)
            .trial()
            .observations()
            .getRound(2)
            .promotion()
            .millis();
    builder.unplannedFaults.add(
        new UnplannedFault(
            UnplannedFault.Kind.STOPPED, "database-3", "", promotionMillis - 1, promotionMillis));
    TrialResult result = builder.reconcile(plannedLost, second);
    addTrial(result);

    List<CampaignRow> rows = campaign.listProfiles().get(0).rows();

    assertThat(rows)
        .extracting(
            CampaignRow::unplannedDatabaseFault,
            row -> row.totals().failovers(),
            row -> row.lossBounds().lower())
        .containsExactly(
            Tuple.tuple(false, 1, plannedLost.getCardinality()),
            Tuple.tuple(true, 1, second.getCardinality()));
    assertThat(rows.get(0).totals().counts().add(rows.get(1).totals().counts()))
        .isEqualTo(result.counts());
    assertCampaign(Verdict.LOSS, Answer.NO);

    builder.invalidity = new Invalidity(Reason.LEDGER_MAJORITY_LOST, "");
    trials.clear();
    addTrial(Reconciler.reconcile(builder.build(ReadRows.empty())));
    assertThat(campaign.listProfiles().get(0).rows())
        .extracting(
            row -> row.totals().countWithLoss(),
            row -> LossBounds.ZERO.add(row.lossBounds()).lower())
        .containsExactly(
            Tuple.tuple(plannedLoss ? 1 : 0, plannedLost.getCardinality()),
            Tuple.tuple(1, second.getCardinality()));
    assertCampaign(Verdict.LOSS, Answer.NO);
  }

  @Test
  void unplannedLossOfAnInvalidAttemptLeavesThePlannedRow() {
    RoundsBuilder builder = new RoundsBuilder(1, 1);
    IdentitySet lost = builder.injectFault();
    builder.finishRound(builder.createRows(lost), false);
    long promotionMillis =
        builder.reconcile(lost).trial().observations().getRound(1).promotion().millis();
    builder.unplannedFaults.add(
        new UnplannedFault(
            UnplannedFault.Kind.STOPPED, "database-3", "", promotionMillis - 1, promotionMillis));
    assertThat(builder.reconcile(lost).reasons()).contains(Reason.UNPLANNED_DATABASE_FAULT);
    builder.invalidity = new Invalidity(Reason.LEDGER_MAJORITY_LOST, "");
    TrialResult result = Reconciler.reconcile(builder.build(ReadRows.empty()));
    assertThat(result.verdict()).isEqualTo(Verdict.INVALID);
    addTrial(result);
    assertCampaign(Verdict.LOSS, Answer.NO);

    List<CampaignRow> lossRows =
        campaign.listProfiles().get(0).rows().stream()
            .filter(row -> row.lossBounds() != null && row.lossBounds().lower() > 0)
            .toList();

    assertThat(lossRows)
        .extracting(row -> row.lossBounds().lower())
        .containsExactly(lost.getCardinality());
    assertThat(lossRows).allMatch(CampaignRow::unplannedDatabaseFault);
  }

  @ParameterizedTest
  @CsvSource({"0,30", "12,30", "13,"})
  void roundsThatEndedEarlyAreContinuedWhileTheyCanCompleteTheTrial(
      int missedCount, Integer expectedCount) {
    RoundsBuilder builder = runRounds(missedCount, 30);
    builder.earlyEnd = "the cluster was degraded before round 31";

    FinishedPart finished = AttemptRules.assessAttempt(builder.reconcile(), null).finishedPart();

    assertThat(finished == null ? null : finished.roundCount()).isEqualTo(expectedCount);
    assertThat(finished == null || finished.usesRerun()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"ACKNOWLEDGED", "UNCOVERED"})
  void earlyEndAfterALossOrAnUnresolvedRoundIsNotContinued(Outcome absentOutcome) {
    RoundsBuilder builder = runRounds(0, 30);
    builder.earlyEnd = "the cluster was degraded before round 31";
    TrialResult result = builder.reconcile(builder.sendWrites(1, absentOutcome));

    assertThat(AttemptRules.assessAttempt(result, null).finishedPart()).isNull();
  }

  private static RoundsBuilder runRounds(int missedCount) {
    return runRounds(missedCount, ROUND_COUNT);
  }

  private static RoundsBuilder runRounds(int missedCount, int runCount) {
    RoundsBuilder builder =
        new RoundsBuilder(ROUND_COUNT, 1).addCleanRounds(runCount - missedCount);
    builder.effectCount = 0;
    return builder.addCleanRounds(missedCount);
  }

  private void addTrial(TrialResult... results) {
    List<AttemptSummary> attempts =
        Stream.of(results)
            .map(
                result -> {
                  ObjectNode summary = Json.getMapper().valueToTree(result);
                  ObjectNode evidence =
                      Json.getMapper().valueToTree(AttemptRules.assessAttempt(result, null));
                  summary
                      .retain("verdict", "reasons", "reason_details", "counts", "loss_bounds")
                      .put("build_version", "test")
                      .put("settings_digest", "digest")
                      .set("evidence", evidence.put("seed", ++attemptCount));
                  summary.set(
                      "row_parts", Json.getMapper().valueToTree(RowPartRules.listParts(result)));
                  return Json.fromBytes(Json.toBytes(summary), AttemptSummary.class);
                })
            .toList();
    trials.add(
        new TrialSummary(
            "night",
            "trial-" + trials.size(),
            "safe",
            "kill-9",
            Expectation.ZERO_LOSS,
            "digest",
            "test",
            attempts));
  }

  private CampaignRow assertCampaign(Verdict verdict, Answer answer) {
    campaign.targetBound = 0.01;
    assertThat(campaign.listProfiles()).hasSize(1);
    campaign.assertResult(verdict, answer);
    return campaign.getFirstRow();
  }
}
