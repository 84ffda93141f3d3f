package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.control.RestoreLimits;
import org.lossmeter.settings.SettingsLoader;

class AttemptDeadlineTest {
  @Test
  void coversAHeldEffectAndTheSettleTime() {
    assertThat(createDeadline("failover.deadline=50m", "failover.settle_time=40m").computeTimeout())
        .isGreaterThan(Duration.ofMinutes(50 + 50 + 40));
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "1000"})
  void followsTheLoadUntilAllWritesAreSent(String rate) {
    AttemptDeadline deadline = createDeadline("load.rate=" + rate, "load.writes=1000000");

    deadline.recordProgress(1_000_000, Duration.ofHours(2));
    Duration timeout = deadline.computeTimeout();
    deadline.recordProgress(2_000_000, Duration.ofHours(9));

    assertThat(timeout).isGreaterThan(Duration.ofHours(3)).isEqualTo(deadline.computeTimeout());
  }

  @Test
  void advancesWithEachNewRoundOnly() {
    AttemptDeadline deadline = createDeadline("fault.count=500");
    deadline.recordRound(400, Duration.ofHours(20));
    Duration timeout = deadline.computeTimeout();
    deadline.recordRound(400, Duration.ofHours(90));

    assertThat(timeout).isGreaterThan(Duration.ofHours(20)).isEqualTo(deadline.computeTimeout());
  }

  @Test
  void coversTheExtensionOfARestore() {
    Duration timeout = createDeadline("fault.at=5s").computeTimeout();
    AttemptDeadline deadline = createDeadline("fault.count=2", "fault.varied=false", "fault.at=5s");
    assertThat(deadline.computeTimeout()).isEqualTo(timeout);

    deadline.recordRestoreExtension();
    assertThat(deadline.computeTimeout()).isEqualTo(timeout.plus(RestoreLimits.MAX_EXTENSION));

    deadline.recordRound(2, Duration.ZERO);
    assertThat(deadline.computeTimeout()).isEqualTo(timeout);
  }

  private static AttemptDeadline createDeadline(String... overrides) {
    return new AttemptDeadline(SettingsLoader.load(null, List.of(overrides), 2));
  }
}
