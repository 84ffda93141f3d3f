package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.result.TrialResult;

/** Checks what remains of the rounds of an invalid attempt. */
class RoundFindingsTest {
  private final RoundsBuilder builder = new RoundsBuilder(9, 2).addCleanRounds(1);

  @BeforeEach
  void failFinalRead() {
    builder.invalidity = new Invalidity(Reason.FINAL_READ_FAILED, "");
  }

  @Test
  void keepsLossOfDeadClientLogOnlyWritesAndAnomalies() {
    IdentitySet lost = builder.sendWrites(0, 3, Outcome.ACKNOWLEDGED);
    IdentitySet uncovered = builder.sendWrites(0, 2, Outcome.UNCOVERED);
    builder.replaceClient(0);
    builder.injectFault();
    builder.finishRound(builder.createRows(lost, uncovered), false);
    IdentitySet logOnly = builder.injectFault();
    builder.finishRound(
        new ReadRows(
            builder.createRows(lost, uncovered, logOnly).state(),
            builder.createRows(lost, uncovered).log()),
        false);
    builder.injectFault();

    TrialResult result = Reconciler.reconcile(builder.build(ReadRows.empty()));

    assertThat(result.counts()).isNull();
    assertThat(result.roundLoss()).isEqualTo(new LossBounds(3, 25));
    assertThat(result.roundFindings())
        .extracting(
            RoundFindings::number,
            RoundFindings::issued,
            RoundFindings::acknowledged,
            RoundFindings::acknowledgedLogOnly,
            RoundFindings::uncoveredAbsent,
            RoundFindings::reasons)
        .containsExactly(
            tuple(1, 40L, 40L, 0L, 0L, List.of()),
            tuple(2, 45L, 43L, 0L, 2L, List.of(Reason.UNCOVERED_ABSENT)),
            tuple(3, 40L, 40L, 20L, 0L, List.of(Reason.ANOMALY)));
    assertThat(result.roundFindings().get(1).lostWrites())
        .containsExactly(new IdentityRange(1, 21, 23));
  }

  @Test
  void keepsLossOnPrimaryOfUnfinishedRound() {
    builder.readIntermediatePrimary(builder.createRows(builder.injectFault()), false);
    assertThat(Reconciler.reconcile(builder.build(ReadRows.empty())).roundLoss())
        .isEqualTo(new LossBounds(20, 20));
  }

  @Test
  void keepsUnreadPrimaryOfFinishedRound() {
    builder.injectFault();
    builder.promoteNode(-1);
    builder.sendWrites(1, Outcome.ACKNOWLEDGED);
    builder.finishRound(builder.createRows(), false);
    assertThat(
            Reconciler.reconcile(builder.build(ReadRows.empty())).roundFindings().get(1).reasons())
        .containsExactly(Reason.UNREAD_PRIMARY);
  }

  @Test
  void keepsUnsettledRound() {
    builder.changeLastRound(
        round ->
            Json.getMapper()
                .convertValue(
                    Json.getMapper().<ObjectNode>valueToTree(round).putNull("effects_end_millis"),
                    RoundObservation.class));
    assertThat(Reconciler.listRoundFindings(builder.build(ReadRows.empty())).get(0).reasons())
        .containsExactly(Reason.NOT_SETTLED);
  }

  @Test
  void listsItsShareOfTheLostRangesAndCountsAll() {
    RoundsBuilder wide = new RoundsBuilder(TrialResult.MAX_LISTED_RANGES / 2, 3);
    wide.invalidity = builder.invalidity;
    wide.finishRound(wide.createRows(wide.injectFault()), false);
    RoundFindings findings = Reconciler.listRoundFindings(wide.build(ReadRows.empty())).get(0);
    assertThat(findings.lostWrites()).hasSize(2);
    assertThat(findings.omitLostWrites().lossBounds()).isEqualTo(new LossBounds(30, 30));
    assertThat(findings.hasFinding()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"MISSING_ROWS,true", "UNREADABLE,true", "REBUILT,false"})
  void onlyDamageIsAFindingOfTheRestore(RestoreObservation.Kind kind, boolean expected) {
    builder.changeLastRound(
        round -> round.withRestore(List.of(new RestoreObservation(1, "database-1", kind, 0, ""))));

    assertThat(builder.reconcile().roundFindings().get(0).hasFinding()).isEqualTo(expected);
  }
}
