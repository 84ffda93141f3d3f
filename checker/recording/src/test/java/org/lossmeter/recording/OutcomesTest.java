package org.lossmeter.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class OutcomesTest {
  private final Outcomes outcomes = new Outcomes();

  @Test
  void mergesOnlyAdjacentRangesOfOneOutcomeAndNode() {
    outcomes.add(1, 6, 9, Outcome.ACKNOWLEDGED, "a");
    outcomes.add(1, 11, 11, Outcome.UNANSWERED, "b");
    outcomes.add(1, 1, 5, Outcome.ACKNOWLEDGED, "a");
    outcomes.add(1, 10, 10, Outcome.ACKNOWLEDGED, "b");

    assertThat(outcomes.streamRanges())
        .containsExactly(
            new OutcomeRange(1, 1, 9, Outcome.ACKNOWLEDGED, "a"),
            new OutcomeRange(1, 10, 10, Outcome.ACKNOWLEDGED, "b"),
            new OutcomeRange(1, 11, 11, Outcome.UNANSWERED, "b"));
  }

  @Test
  void rejectsSecondOutcomeForOneWrite() {
    outcomes.add(1, 1, 5, Outcome.ACKNOWLEDGED, "a");

    assertThatThrownBy(() -> outcomes.add(1, 5, 6, Outcome.UNANSWERED, "a"))
        .hasMessageContaining("overlaps");
    assertThat(outcomes.getIssued().getCardinality()).isEqualTo(5);
  }
}
