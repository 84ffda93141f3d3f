package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.RowPart;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.rules.history.SyntheticHistory;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.rules.trial.Reconciler;

/** The first round of each attempt is kept, and lost 7 writes. */
class FinishedPartTest {
  private static final Invalidity LOST_AGENT =
      InvalidityRules.describeLostAgents("lost").withMajorityConfirmed(true);

  @ParameterizedTest
  @CsvSource({"0,1", "3,2"})
  void unreadRoundIsRepeatedUnlessItFoundALoss(long lostCount, int expectedRoundCount) {
    TrialResult result = reconcileHistory();
    RoundFindings unread =
        result
            .roundFindings()
            .get(0)
            .withNumber(2)
            .withFinished(false)
            .withLossBounds(new LossBounds(lostCount, lostCount));

    AttemptEvidence evidence =
        AttemptRules.assessAttempt(
            result.withRoundFindings(List.of(result.roundFindings().get(0), unread)), null);

    assertThat(evidence.finishedPart().roundCount()).isEqualTo(expectedRoundCount);
    assertThat(evidence.rounds().conclusive()).isEqualTo(expectedRoundCount);
  }

  /** The history's servers were not observed, which only a kept round's reasons say. */
  @Test
  void keptRoundsOwnReasonsDecideItsRow() {
    TrialResult result = reconcileHistory();
    RoundFindings first = result.roundFindings().get(0);

    assertThat(
            RowPartRules.listParts(
                result.withRoundFindings(List.of(first, first.withNumber(2).withFinished(false)))))
        .extracting(RowPart::unplanned, RowPart::roundNumbers)
        .containsExactly(tuple(false, List.of(2)), tuple(true, List.of(1)));
  }

  private static TrialResult reconcileHistory() {
    HistorySegment segment = new SyntheticHistory().closeRound(7);
    SegmentList segments = new SegmentList();
    segments.addSegment(segment);
    return Reconciler.reconcile(
        UncommittedHistory.createRecording(
            segment.recording().trial().withObservations(null).withInvalidity(LOST_AGENT),
            List.of(),
            segments));
  }
}
