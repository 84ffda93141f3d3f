package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
  private final ConcurrencyLimit limit = new ConcurrencyLimit(100);

  @Test
  void dropsBelowPeakByOneForEachOverloadedAttempt() {
    recordCompletions(3, /* underLoad= */ true);

    assertThat(limit.getLimit()).isEqualTo(7);
  }

  @Test
  void recoversFromOneUpToConfiguredLimit() {
    recordCompletions(20, /* underLoad= */ true);
    assertThat(limit.getLimit()).isEqualTo(1);

    recordCompletions(8, /* underLoad= */ false);
    assertThat(limit.getLimit()).isEqualTo(2);

    recordCompletions(1000, /* underLoad= */ false);
    assertThat(limit.getLimit()).isEqualTo(100);
  }

  private void recordCompletions(int count, boolean underLoad) {
    for (int index = 0; index < count; index++) {
      limit.recordCompletion(10, underLoad);
    }
  }
}
