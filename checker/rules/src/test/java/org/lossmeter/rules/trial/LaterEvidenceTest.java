package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/** A write that a round's primary lacked stays in that round, whatever later reads find. */
class LaterEvidenceTest {
  private final RoundsBuilder builder = new RoundsBuilder(3, 2);

  @Test
  void ackThatWasOnlyInTheLogAndIsFinallyMissingCountsInItsOwnRound() {
    IdentitySet logOnly = builder.injectFault();
    builder.finishRound(
        new ReadRows(builder.createRows(logOnly).state(), builder.createRows().log()), false);
    builder.injectFault();
    builder.finishRound(builder.createRows(logOnly), false);
    builder.injectFault();

    TrialResult result = builder.reconcile(logOnly);

    assertThat(result.lossBounds()).isEqualTo(new LossBounds(20, 20));
    assertThat(result.rounds())
        .extracting(TrialResult.Round::verdict)
        .containsExactly(Verdict.LOSS, Verdict.ZERO_LOSS, Verdict.ZERO_LOSS);
  }

  @ParameterizedTest
  @CsvSource({"ACKNOWLEDGED, 3, 3", "UNCOVERED, 0, 3", "UNANSWERED, 0, 0"})
  void writeThatAppearsAfterItsRoundsReadKeepsTheBoundsOfThatRead(
      Outcome outcome, long lower, long upper) {
    IdentitySet late = builder.sendWrites(0, 3, outcome);
    builder.injectFault();
    builder.finishRound(builder.createRows(late), false);
    builder.addCleanRounds(1).injectFault();

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(lower, upper));
  }
}
