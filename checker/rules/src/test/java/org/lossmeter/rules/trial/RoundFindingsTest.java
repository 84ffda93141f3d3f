package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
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
  void laterVersionOfARoundHidesNoFinding() {
    RoundFindings published =
        new RoundFindings(
            1,
            false,
            30,
            30,
            1,
            2,
            new LossBounds(4, 7),
            List.of(Reason.ANOMALY),
            List.of("detail"),
            List.of(new IdentityRange(1, 1, 4)));
    builder.invalidity = builder.invalidity.withRoundFindings(List.of(published));
    assertThat(Reconciler.reconcile(builder.build(ReadRows.empty())).roundFindings())
        .containsExactly(
            new RoundFindings(
                1,
                true,
                40,
                40,
                1,
                2,
                published.lossBounds(),
                published.reasons(),
                published.reasonDetails(),
                published.lostWrites()));
  }
}
