package org.lossmeter.adapters.builtin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_1;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_2;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_3;
import static org.lossmeter.adapters.builtin.BuiltinCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.recording.RowSink;
import org.lossmeter.storage.MultipartFile;

/** Purged logs and state transfers, with real files and sockets. */
class LogRetentionTest {
  private static final String PADDING = "x".repeat(1 << 20);

  /** Enough values for a purge of two files. */
  private static final int VALUE_COUNT = 130;

  private BuiltinCluster cluster;
  private ClusterAdmin admin;
  private RowReader reader;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new BuiltinCluster(
            directory,
            "replication.mode=async",
            "database.group_commit_interval=0s",
            "database.log_retention_bytes=1_000_000");
    admin = cluster.getAdmin();
    reader = new BuiltinAdapter().createRowReader(cluster.getContext());
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void shouldPurgeEveryNodeAndRefuseACursorInThePurgedLog() throws IOException {
    List<String> labels = pushValues(NODE_1, "a", 20);
    String cursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);
    labels.addAll(pushValues(NODE_1, "b", VALUE_COUNT));

    for (String node : List.of(NODE_1, NODE_2)) {
      awaitState(node, labels);
      Queue<String> log = new ConcurrentLinkedQueue<>();
      assertThat(reader.readLog(node, collectLabels(log))).isEqualTo(LogCoverage.EXPIRED);
      assertThat(log)
          .hasSizeBetween(1, VALUE_COUNT - 1)
          .containsExactlyInAnyOrderElementsOf(
              labels.subList(labels.size() - log.size(), labels.size()));
      assertThat(cluster.getDataDirectory(node).resolve(WriteAheadLog.FILE_NAME)).doesNotExist();
      assertThat(reader.readNewRows(node, cursor, collectLabels(log), collectLabels(log)))
          .isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"outdated", "empty", "corrupt"})
  void shouldRebuildANodeWithTheSegmentsThatACursorExpects(String disk) throws IOException {
    List<String> labels = pushValues(NODE_1, "a", disk.equals("corrupt") ? VALUE_COUNT : 20);
    awaitState(NODE_2, labels);
    cluster.cutPower(NODE_2);
    if (disk.equals("empty")) {
      cluster.eraseDisk(NODE_2);
    } else if (disk.equals("corrupt")) {
      Path file = cluster.getDataDirectory(NODE_2).resolve(StateStore.FILE_NAME);
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2]++;
      Files.write(file, content);
    }
    labels.addAll(pushValues(NODE_1, "b", VALUE_COUNT));
    String cursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);

    cluster.startNode(NODE_2);
    admin.repoint(NODE_2, 1, NODE_1);

    awaitState(NODE_2, labels);
    waitUntil(() -> !admin.getStatus(NODE_2).diskUnverified());
    waitUntil(() -> reader.countOlderRows(NODE_2, cursor).isPresent());
    assertThat(reader.countOlderRows(NODE_2, cursor))
        .isEqualTo(reader.countOlderRows(NODE_1, cursor));
  }

  @Test
  void shouldRollBackADeposedPrimaryBeyondItsPurgedLog() throws IOException {
    List<String> labels = pushValues(NODE_1, "a", 20);
    awaitState(NODE_2, labels);
    admin.fence(NODE_2, 2);
    admin.fence(NODE_3, 2);
    pushValues(NODE_1, "lost", VALUE_COUNT);
    assertThat(findLogStart(NODE_1)).isPositive();
    admin.promote(NODE_2, 2, List.of(NODE_3), true);
    labels.addAll(pushValues(NODE_2, "b", 1));

    admin.repoint(NODE_1, 2, NODE_2);

    waitUntil(() -> admin.getStatus(NODE_1).applied().equals(admin.getStatus(NODE_2).applied()));
    awaitState(NODE_1, labels);
    waitUntil(() -> !admin.getStatus(NODE_1).diskIncomplete());
  }

  @Test
  void shouldNotPurgeTheLogOfARunningRead() throws IOException {
    List<String> labels = pushValues(NODE_1, "a", 20);
    Queue<String> log = new ConcurrentLinkedQueue<>();
    AtomicBoolean pushed = new AtomicBoolean();

    LogCoverage coverage =
        reader.readLog(
            NODE_1,
            () -> {
              if (!pushed.getAndSet(true)) {
                pushValues(NODE_1, "b", VALUE_COUNT);
              }
              return collectLabels(log).get();
            });

    assertThat(coverage).isEqualTo(LogCoverage.COMPLETE);
    assertThat(log).containsExactlyInAnyOrderElementsOf(labels);
    pushValues(NODE_1, "c", 50);
    assertThat(findLogStart(NODE_1)).isPositive();
  }

  private long findLogStart(String node) throws IOException {
    return MultipartFile.findParts(cluster.getDisk(node), WriteAheadLog.FILE_NAME).firstKey();
  }

  /** Pushes values of 1 MiB and returns their labels. */
  private List<String> pushValues(String node, String prefix, int count) {
    List<String> labels = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      labels.add("%8s".formatted(prefix + index));
      cluster.pushValues(node, labels.get(index) + PADDING);
    }
    return labels;
  }

  private void awaitState(String node, List<String> expectedLabels) throws IOException {
    waitUntil(() -> admin.getStatus(node).applied().offset() >= expectedLabels.size());
    Queue<String> state = new ConcurrentLinkedQueue<>();
    reader.readState(node, collectLabels(state));
    assertThat(state).containsExactlyInAnyOrderElementsOf(expectedLabels);
  }

  private static Supplier<RowSink> collectLabels(Queue<String> labels) {
    return () ->
        (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
            labels.add(new String(value, valueOffset, 8, UTF_8));
  }
}
