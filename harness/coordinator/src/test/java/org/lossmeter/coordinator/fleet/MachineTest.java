package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;

class MachineTest {
  private final Machine machine = new Machine(new Endpoint("node", 1), /* client= */ null);

  @Test
  void failsPendingRequestsOnceFiveHeartbeatsAreUnanswered() {
    CompletableFuture<Object> reply =
        machine.callAgent(Duration.ofHours(1), client -> new CompletableFuture<>());
    for (int count = 0; count < 5; count++) {
      assertThat(machine.recordHeartbeatSent()).isFalse();
    }
    assertThat(reply).isNotDone();

    assertThat(machine.recordHeartbeatSent()).isTrue();

    assertThat(reply).isCompletedExceptionally();
    assertThat(machine.recordHeartbeatReply()).isTrue();
    assertThat(machine.isAvailable()).isTrue();
  }

  @Test
  void requiresHeartbeatAfterFailedRequest() {
    machine.callAgent(
        Duration.ofHours(1), client -> CompletableFuture.failedFuture(new IOException("reset")));

    assertThat(countHeartbeatsUntilAvailable()).isEqualTo(1);
  }

  @Test
  void backsOffExponentiallyUntilAttemptSucceeds() {
    for (int expectedCount : List.of(4, 16, 64, 128, 128)) {
      machine.recordOutcome(false);
      machine.recordOutcome(false);
      assertThat(countHeartbeatsUntilAvailable()).isEqualTo(expectedCount);
    }

    machine.recordOutcome(true);
    machine.recordOutcome(false);

    assertThat(countHeartbeatsUntilAvailable()).isEqualTo(4);
  }

  private int countHeartbeatsUntilAvailable() {
    int count = 0;
    for (; !machine.isAvailable(); count++) {
      machine.recordHeartbeatSent();
      machine.recordHeartbeatReply();
    }
    return count;
  }
}
