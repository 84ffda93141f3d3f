package org.lossmeter.agent.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChangeCounterTest {
  private final ChangeCounter changes = new ChangeCounter();

  @Test
  void reportsEarlierChangesAtOnce() {
    changes.recordChange();
    changes.recordChange();

    assertThat(changes.awaitChange(0)).isCompletedWithValue(2L);
  }

  @Test
  void endsTheWaitAtTheNextChange() {
    changes.recordChange();
    CompletableFuture<Long> wait = changes.awaitChange(1);

    changes.recordChange();

    assertThat(wait).isDone();
  }

  @Test
  void returnsTheKnownCountWithoutAChange() {
    assertThat(changes.awaitChange(0).join()).isZero();
  }
}
