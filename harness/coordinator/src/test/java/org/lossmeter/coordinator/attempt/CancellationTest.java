package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CancellationTest {
  private static final Duration EXPIRED_GRACE_PERIOD = Duration.ofSeconds(-1);

  private final Cancellation campaign = new Cancellation();
  private final Cancellation attempt = campaign.createChild().createChild();

  @ParameterizedTest
  @CsvSource({
    "true, true, false, false",
    "true, true, true, false",
    "true, false, false, false",
    "false, false, false, false",
    "false, true, false, true"
  })
  void cancelAfterRoundAbortsOnlyAnAttemptThatIsKnownToHaveNoFault(
      boolean faultBegun, boolean controllerPolled, boolean awaitsOperator, boolean expected) {
    campaign.cancelAfterRound("an I/O error");

    assertThat(attempt.isCancelled()).isTrue();
    assertThat(attempt.findRemainingGracePeriod()).isEmpty();
    assertThat(attempt.requiresAbort(faultBegun, controllerPolled, awaitsOperator))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, false, false", "true, true, true", "false, false, true"})
  void gracePeriodCoversOnlyARoundThatNeedsNoOperator(
      boolean faultBegun, boolean awaitsOperator, boolean expected) {
    campaign.cancel("a signal", Duration.ofDays(1));

    assertThat(attempt.requiresAbort(faultBegun, /* controllerPolled= */ false, awaitsOperator))
        .isEqualTo(expected);
  }

  @Test
  void signalLimitsAnAttemptThatIsFinishingItsRound() {
    attempt.cancelAfterRound("a lack of disk space");
    assertThat(campaign.isCancelled()).isFalse();

    campaign.cancel("a signal", EXPIRED_GRACE_PERIOD);

    assertThat(attempt.requiresAbort(true, true, false)).isTrue();
  }

  @Test
  void keepsTheFirstCauseAndTheFirstGracePeriod() {
    campaign.cancelAfterRound("an I/O error");
    campaign.cancel("a signal", EXPIRED_GRACE_PERIOD);
    campaign.cancel("the campaign's deadline", Duration.ofDays(1));

    assertThat(attempt.getCause()).isEqualTo("an I/O error");
    assertThat(attempt.requiresAbort(true, true, false)).isTrue();
  }
}
