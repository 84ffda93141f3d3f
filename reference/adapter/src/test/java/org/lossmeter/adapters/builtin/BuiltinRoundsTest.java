package org.lossmeter.adapters.builtin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_1;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_2;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_3;
import static org.lossmeter.adapters.builtin.BuiltinCluster.TIMEOUT;
import static org.lossmeter.adapters.builtin.BuiltinCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.recording.RowSink;
import redis.clients.jedis.Jedis;

/** Incremental reads and the restore of the replica set, on real sockets. */
class BuiltinRoundsTest {
  private BuiltinCluster cluster;
  private ClusterAdmin admin;
  private RowReader reader;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new BuiltinCluster(directory, "replication.mode=sync");
    admin = cluster.getAdmin();
    reader = new BuiltinAdapter().createRowReader(cluster.getContext());
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void shouldSkipOldSegmentsButNoNewRowOnAnotherNode() throws IOException {
    pushLargeValues("old", 40);
    String cursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);
    List<String> newLabels = pushLargeValues("new", 20);
    promoteSecondNode(true);
    reader.awaitBacklog(NODE_2, TIMEOUT);
    Queue<String> state = new ConcurrentLinkedQueue<>();
    Queue<String> log = new ConcurrentLinkedQueue<>();

    assertThat(reader.readNewRows(NODE_2, cursor, collectLabels(state), collectLabels(log)))
        .isTrue();

    assertThat(state).containsAll(newLabels).doesNotContain("old20").doesNotHaveDuplicates();
    assertThat(log).containsExactlyInAnyOrderElementsOf(newLabels);
    assertThat(reader.countOlderRows(NODE_2, cursor)).hasValue(60 - state.size());
  }

  @Test
  void shouldRefuseACursorOfADivergedHistoryAtAnEqualOffset() throws IOException {
    admin.setApplyStalled(NODE_2, true);
    cluster.pushValues(NODE_1, "first");
    String cursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);
    promoteSecondNode(false);
    admin.setApplyStalled(NODE_2, false);
    cluster.pushValues(NODE_2, "other");
    Supplier<RowSink> sinks = collectLabels(new ConcurrentLinkedQueue<>());

    assertThat(reader.readNewRows(NODE_2, cursor, sinks, sinks)).isFalse();
  }

  @Test
  void shouldWaitForTheBacklogAndReportItInTheLogOnly() throws IOException {
    String cursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);
    admin.setApplyStalled(NODE_2, true);
    cluster.pushValues(NODE_1, "first");
    promoteSecondNode(true);
    Queue<String> state = new ConcurrentLinkedQueue<>();
    Queue<String> log = new ConcurrentLinkedQueue<>();

    reader.readNewRows(NODE_2, cursor, collectLabels(state), collectLabels(log));

    assertThat(state).isEmpty();
    assertThat(log).containsExactly("first");
    assertThatThrownBy(() -> reader.awaitBacklog(NODE_2, Duration.ofMillis(50)))
        .hasMessageContaining("apply its backlog");
  }

  @Test
  void shouldAddTheOldPrimaryToTheReplicaSetOnceItReplicates() throws IOException {
    promoteSecondNode(true);
    try (Jedis jedis = cluster.connectJedis(NODE_2)) {
      assertThatThrownBy(() -> jedis.sendCommand(() -> "ADDREPLICA".getBytes(UTF_8), "2", NODE_1))
          .hasMessageContaining("does not replicate");
    }
    admin.repoint(NODE_1, 2, NODE_2);

    waitUntil(
        () -> {
          admin.restoreReplication(NODE_2);
          return true;
        });

    cluster.pushValues(NODE_2, "first");
    assertThat(admin.getStatus(NODE_1).synced()).isEqualTo(new Position(2, 1));
    assertThat(admin.getStatus(NODE_2).replicaSet()).containsExactly(NODE_1, NODE_3);
  }

  private void promoteSecondNode(boolean applyBacklog) throws IOException {
    admin.fence(NODE_2, 2);
    admin.promote(NODE_2, 2, List.of(NODE_3), applyBacklog);
    admin.repoint(NODE_3, 2, NODE_2);
  }

  /** Sixteen such values fill a segment. Returns their first five characters. */
  private List<String> pushLargeValues(String prefix, int count) {
    List<String> labels =
        IntStream.range(10, 10 + count).mapToObj(index -> prefix + index).toList();
    labels.forEach(label -> cluster.pushValues(NODE_1, label + "x".repeat(1 << 20)));
    return labels;
  }

  private static Supplier<RowSink> collectLabels(Queue<String> labels) {
    return () ->
        (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
            labels.add(new String(value, valueOffset, 5, UTF_8));
  }
}
