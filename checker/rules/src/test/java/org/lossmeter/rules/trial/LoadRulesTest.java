package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.Reasons;

class LoadRulesTest {
  @Test
  void requiresNinetySevenPercentToBeOffered() {
    assertThat(LoadRules.hasOfferShortfall(970, 1_000)).isFalse();
    assertThat(LoadRules.hasOfferShortfall(969, 1_000)).isTrue();
  }

  @Test
  void emptyScheduleIsNoLoad() {
    Reasons reasons = new Reasons();
    LoadRules.checkOffered(0, 0, reasons);

    assertThat(reasons.listReasons()).containsExactly(Reason.UNDER_LOAD);
  }

  /** The acks end at 10 s, and the detection timeout is 3 s. */
  @ParameterizedTest
  @CsvSource({
    "20000, 13000, 10000",
    "20000, 15000, 12000",
    "20000, 12500, 10000",
    "20000, 12499, 12499",
    "11000, 12000, 11000",
    "9500, 12000, 10000",
    "9499, 12000, 12000"
  })
  void endOfTheAcksIsThePartitionOnlyIfTheElectionConfirmsIt(
      long confirmationMillis, long electionMillis, long expectedMillis) {
    assertThat(LoadRules.estimatePartitionMillis(10_000, confirmationMillis, electionMillis, 3_000))
        .isEqualTo(expectedMillis);
  }
}
