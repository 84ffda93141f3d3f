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
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.recording.RowSink;
import org.lossmeter.settings.AttemptPlan;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotCountOlderRowsWithAChangedByte(boolean validFrame) throws IOException {
    String cursor = takeCursorsAroundPromotion();
    Path file = getStateFile(NODE_2);
    Files.write(
        file, changeFirstBlock(Files.readAllBytes(file), validFrame), StandardOpenOption.WRITE);

    assertThat(reader.countOlderRows(NODE_2, cursor)).isEmpty();
    assertThat(reader.countOlderRows(NODE_2, reader.takeCursor(NODE_2, cursor))).isEmpty();
  }

  @Test
  void shouldNotCountOlderRowsOfAFileThatARenameReplaced() throws IOException {
    String cursor = takeCursorsAroundPromotion();
    byte[] content = changeFirstBlock(Files.readAllBytes(getStateFile(NODE_2)), true);
    cluster.getDisk(NODE_2).replaceFile(StateStore.FILE_NAME, content);
    String nextCursor = reader.takeCursor(NODE_2, cursor);
    cluster.cutPower(NODE_2);
    cluster.startNode(NODE_2);

    assertThat(reader.countOlderRows(NODE_2, nextCursor)).isEmpty();
  }

  @Test
  void shouldNotCountOlderRowsOfATruncatedFile() throws IOException {
    String cursor = takeCursorsAroundPromotion();
    Files.write(getStateFile(NODE_2), new byte[0]);

    assertThatThrownBy(() -> reader.countOlderRows(NODE_2, cursor))
        .hasMessageContaining("cannot read its state file");
    assertThat(admin.getStatus(NODE_2).primary()).isTrue();
  }

  /** A wrong checksum in the cursor shows whether the node reads the segment again. */
  @Test
  void shouldNotReadAnUnchangedSegmentAgainAfterARestart() throws IOException {
    BuiltinCursor verified = BuiltinCursor.parseText(takeCursorsAroundPromotion());
    BuiltinCursor.Segment first = verified.segments().get(0);
    BuiltinCursor.Segment altered = new BuiltinCursor.Segment(first.end(), -1, first.versions());
    String cursor = new BuiltinCursor(verified.applied(), List.of(altered)).formatText();
    cluster.cutPower(NODE_2);
    cluster.startNode(NODE_2);

    OptionalLong count = reader.countOlderRows(NODE_2, cursor);

    assertThat(count).hasValue(16);
    assertThat(reader.countOlderRows(NODE_3, cursor)).isEmpty();
    // A device that corrupts a block leaves the same: an equal version, and another checksum.
    KnownIssue.expectStatedLimit(
        "silent-disk-corruption", "empty", () -> assertThat(count).isEmpty());
  }

  @Test
  void shouldKeepKnownSegmentsAndReadNoneAfterTheTimeLimit() throws IOException {
    BuiltinCursor cursor = BuiltinCursor.parseText(takeCursorsAroundPromotion());
    List<BuiltinCursor.Segment> known = cursor.segments().subList(0, 1);
    waitUntil(() -> reader.countOlderRows(NODE_3, cursor.formatText()).isPresent());
    AttemptPlan plan = cluster.getContext().plan();

    try (NodeConnection client =
        NodeConnection.connect(plan.getProcess(NODE_3).address(), plan.token(), TIMEOUT)) {
      SegmentVerifier verifier = new SegmentVerifier(NODE_3, client, TIMEOUT);

      assertThat(verifier.extendSegments(known, cursor.applied(), Duration.ZERO)).isEqualTo(known);
      assertThat(verifier.extendSegments(known, cursor.applied(), Duration.ofHours(1)))
          .hasSize(3)
          .first()
          .matches(segment -> segment.versions().containsKey(NODE_3));
    }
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

  /** Returns a cursor whose segments were verified on the first two nodes. */
  private String takeCursorsAroundPromotion() throws IOException {
    pushLargeValues("old", 33);
    String firstCursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);
    pushLargeValues("new", 16);
    waitUntil(
        () ->
            BuiltinCursor.parseText(reader.takeCursor(NODE_1, firstCursor)).segments().size() == 3);
    String cursor = reader.takeCursor(NODE_1, firstCursor);
    promoteSecondNode(true);
    waitUntil(() -> reader.countOlderRows(NODE_2, cursor).orElse(0) == 48);
    return reader.takeCursor(NODE_2, cursor);
  }

  /** Inverts a byte of the frame after the first dictionary, and returns {@code content}. */
  private static byte[] changeFirstBlock(byte[] content, boolean validFrame) {
    int frameOffset = Frames.peekFrameBytes(new ByteReader(content));
    int frameBytes = Frames.peekFrameBytes(new ByteReader(content, frameOffset, content.length));
    ByteWriter frame = new ByteWriter();
    frame.writeBytes(content, frameOffset, frameBytes);
    frame.getArray()[frameBytes / 2] ^= (byte) 0xff;
    if (validFrame) {
      Frames.finishFrame(frame, 0);
    }
    System.arraycopy(frame.getArray(), 0, content, frameOffset, frameBytes);
    return content;
  }

  private Path getStateFile(String node) {
    return cluster.getDataDirectory(node).resolve(StateStore.FILE_NAME);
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
