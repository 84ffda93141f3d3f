package org.lossmeter.database.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PendingWritesTest {
  private record Session(String name, List<String> replies) implements WriteSession {
    @Override
    public void acknowledgeWrite(long listLength) {
      replies.add(name + "=" + listLength);
    }

    @Override
    public void abortWrites() {
      replies.add(name + " aborted");
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Session session && name.equals(session.name);
    }
  }

  private record Write(long recordCount, String reply) {}

  /** The list length after record {@code n} is {@code n}. A write has 0 to 2 records. */
  @Property(tries = 300, seed = "1")
  void shouldAcknowledgeEachWriteWithItsLastRecord(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> replies = new ArrayList<>();
    List<Session> sessions = List.of(new Session("a", replies), new Session("b", replies));
    PendingWrites pending = new PendingWrites();
    Queue<Write> unacknowledged = new ArrayDeque<>();
    long recordCount = 0;
    long appliedCount = 0;
    for (int step = 0; step < 200; step++) {
      if (random.nextInt(5) < 2) {
        Session session = sessions.get(random.nextInt(4) / 3);
        int addedCount = random.nextBoolean() ? 1 : random.nextInt(3);
        recordCount += addedCount;
        long length = addedCount == 0 ? random.nextInt(1, 3) : PendingWrites.LENGTH_FROM_STATE;
        pending.addWrite(session, recordCount, length);
        unacknowledged.add(
            new Write(
                recordCount, session.name() + "=" + (addedCount == 0 ? length : recordCount)));
        continue;
      }
      appliedCount = Math.min(recordCount, appliedCount + random.nextInt(2));
      List<String> expected = new ArrayList<>();
      while (!unacknowledged.isEmpty() && unacknowledged.element().recordCount() <= appliedCount) {
        expected.add(unacknowledged.remove().reply());
      }
      replies.clear();

      pending.acknowledgeWrites(appliedCount, appliedCount);

      assertThat(replies).isEqualTo(expected);
    }
  }

  @Test
  void shouldCountWritesForItsLimitAndAbortEachSessionOnce() {
    List<String> replies = new ArrayList<>();
    List<Session> sessions = List.of(new Session("a", replies), new Session("b", replies));
    PendingWrites pending = new PendingWrites();
    int writeCount = 0;
    while (!pending.isFull()) {
      pending.addWrite(
          sessions.get(writeCount / 1000 % 2), ++writeCount, PendingWrites.LENGTH_FROM_STATE);
    }
    assertThat(writeCount).isEqualTo((1 << 21) - 1);

    pending.acknowledgeWrites(1, 7);
    assertThat(pending.isFull()).isFalse();
    pending.abortWrites();
    pending.acknowledgeWrites(writeCount, 7);

    assertThat(replies).containsExactly("a=7", "a aborted", "b aborted");
  }
}
