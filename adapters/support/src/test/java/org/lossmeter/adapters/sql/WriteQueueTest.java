package org.lossmeter.adapters.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lossmeter.network.QueueBudget;

class WriteQueueTest {
  @Test
  void queueOfSmallWritesIsShorterWhileOthersHoldTheBudget() {
    QueueBudget budget = new QueueBudget(400_000);
    WriteQueue first = new WriteQueue(budget);
    WriteQueue second = new WriteQueue(budget);

    assertThat(addWritesUntilFull(first)).isEqualTo(2_048);
    assertThat(addWritesUntilFull(second)).isLessThan(400);
    first.discardWrites();
    assertThat(second.isFull()).isFalse();
  }

  private static int addWritesUntilFull(WriteQueue queue) {
    int writeCount = 0;
    for (; !queue.isFull(); writeCount++) {
      queue.addWrite(new byte[8], 8, new byte[16], 16);
    }
    return writeCount;
  }
}
