package org.lossmeter.adapters.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParallelReadsTest {
  private static final List<Integer> PARTITIONS = IntStream.range(0, 50).boxed().toList();
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Queue<Integer> readPartitions = new ConcurrentLinkedQueue<>();

  @Test
  void otherGroupsReadEachRemainingPartitionOnceWhileTheFirstIsBlocked() throws IOException {
    ParallelReads.readInGroups(PARTITIONS, group -> group.forEach(this::readAfterAllOthers));

    assertThat(readPartitions).containsExactlyInAnyOrderElementsOf(PARTITIONS);
  }

  @Test
  void failureOfALaterGroupFailsTheRead() {
    assertThatThrownBy(
            () ->
                ParallelReads.readInGroups(
                    PARTITIONS,
                    group -> {
                      for (int partition : group) {
                        readAfterAllOthers(partition);
                        if (partition == PARTITIONS.size() - 1) {
                          throw new IOException("the last partition failed");
                        }
                      }
                    }))
        .hasMessageContaining("the last partition failed");
  }

  /** Blocks partition 0 until the others have been read. */
  private void readAfterAllOthers(int partition) {
    if (partition == 0) {
      await().atMost(TIMEOUT).until(() -> readPartitions.size() == PARTITIONS.size() - 1);
    }
    readPartitions.add(partition);
  }
}
