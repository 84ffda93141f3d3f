package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;

class ProgressTextTest {
  @ParameterizedTest
  @CsvSource({"true, 7, 7", "false, 7, at least 7", "false, 0, an unknown number"})
  void lossOfAnUnfinishedRoundHasNoUpperBound(boolean finished, long lostCount, String expected) {
    LossBounds bounds = new LossBounds(lostCount, lostCount);
    RoundFindings findings =
        new RoundFindings(
            1,
            finished,
            9,
            9,
            0,
            0,
            bounds,
            List.of(Reason.ROUND_READ_FAILED),
            List.of(""),
            List.of());

    assertThat(ProgressText.formatFindings(List.of(findings)))
        .contains(expected + " lost in 1 of 1 round (round_read_failed)");
  }
}
