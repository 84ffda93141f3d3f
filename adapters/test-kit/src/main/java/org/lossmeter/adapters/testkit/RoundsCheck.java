package org.lossmeter.adapters.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.commons.io.function.IORunnable;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.Capability;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.SkippedRows;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowScan;

/**
 * Checks an adapter's cursors and restore: a primary diverges, is restored, and becomes the primary
 * again. A replica with a corrupt file is rebuilt.
 */
public final class RoundsCheck {
  private static final byte[] KEY = {'k'};

  private final ServerCluster cluster;
  private final ClusterAdmin admin;
  private final RowReader reader;
  private final String attemptId;
  private final IdentitySet expected = new IdentitySet();

  private RoundsCheck(ServerCluster cluster, RowReader reader) throws IOException {
    this.cluster = cluster;
    this.reader = reader;
    admin = cluster.getAdmin();
    attemptId = cluster.getContext().plan().attemptId();
  }

  /**
   * Starts {@code cluster} with servers of {@code type} and runs the check, with TLS if the adapter
   * supports it.
   *
   * @param essentialFile a file in a server's directory whose corruption prevents its start
   */
  public static void checkRounds(
      ServerCluster cluster, Path directory, String type, String essentialFile) throws IOException {
    boolean tls = Adapters.find(type).getCapabilities().contains(Capability.TLS);
    cluster.startCluster(
        directory, type, "replication.mode=async", "fault.count=2", "database.tls=" + tls);
    try (RowReader reader = cluster.createRowReader()) {
      RoundsCheck check = new RoundsCheck(cluster, reader);
      String cursor = check.checkFailover();
      cluster.killNode(NODE_3);
      Files.writeString(directory.resolve(NODE_3 + "-data/server/" + essentialFile), "corrupt");
      check.checkRestore(cursor);
    }
  }

  /** Returns a cursor from before the failover. */
  private String checkFailover() throws IOException {
    writeProbes(NODE_1, 2, 1, 3);
    String cursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);
    writeProbes(NODE_1, 2, 4, 4);
    runWithRetries(() -> admin.restoreReplication(NODE_1));
    admin.fence(NODE_2, 2);
    admin.fence(NODE_3, 2);
    sendProbe(NODE_1, 2, 5);
    String divergedCursor = reader.takeCursor(NODE_1, cursor);
    cluster.killNode(NODE_1);
    admin.promote(NODE_2, 2, List.of(NODE_3), true);
    admin.repoint(NODE_3, 2, NODE_2);
    writeProbes(NODE_2, 2, 6, 7);
    writeProbes(NODE_2, 1, 1, 1);
    writeProbes(NODE_2, 3, 1, 1);

    checkNewRows(NODE_2, cursor);
    RowCollector unused = new RowCollector(attemptId);
    assertThat(reader.readNewRows(NODE_2, divergedCursor, unused::createSink, unused::createSink))
        .as("a cursor after a lost write is valid")
        .isFalse();
    return cursor;
  }

  private void checkRestore(String cursor) throws IOException {
    cluster.restoreNode(NODE_1, NODE_2, cursor);
    cluster.restoreNode(NODE_3, NODE_2, cursor);
    runWithRetries(() -> admin.repoint(NODE_1, 2, NODE_2));
    runWithRetries(() -> admin.repoint(NODE_3, 2, NODE_2));
    runWithRetries(() -> admin.restoreReplication(NODE_2));
    assertThat(admin.getStatus(NODE_2).replicaSet()).containsExactly(NODE_1, NODE_3);
    checkAllRows(NODE_3);

    admin.fence(NODE_1, 3);
    admin.promote(NODE_1, 3, List.of(NODE_2, NODE_3), true);
    writeProbes(NODE_1, 2, 8, 8);
    checkAllRows(NODE_1);
    checkNewRows(NODE_1, cursor);
  }

  private void checkAllRows(String node) throws IOException {
    RowCollector state = new RowCollector(attemptId);
    reader.readState(node, state::createSink);
    assertThat(state.finish()).isEqualTo(RowScan.of(expected));
  }

  private void checkNewRows(String node, String cursor) throws IOException {
    if (cursor.equals(RowReader.NO_CURSOR)) {
      checkAllRows(node);
      return;
    }
    RowCollector state = new RowCollector(attemptId);
    RowCollector log = new RowCollector(attemptId);
    reader.awaitBacklog(node, TIMEOUT);
    assertThat(reader.readNewRows(node, cursor, state::createSink, log::createSink)).isTrue();
    IdentitySet found = state.finish().valid();
    assertThat(found.subtract(expected).isEmpty()).isTrue();
    assertThat(expected.subtract(found).streamRanges())
        .as("skipped rows")
        .singleElement()
        .isIn(new IdentityRange(2, 1, 2), new IdentityRange(2, 1, 3));
    assertThat(reader.countOlderRows(node, cursor))
        .hasValue(expected.subtract(found).getCardinality());
    assertThat(log.finish().valid().contains(2, expected.getRanges(2).getMaximum()))
        .isEqualTo(reader.isLogReadable());
    checkRoundRead(node, cursor, expected.subtract(found));
  }

  /** With the next cursor, each row is either returned or skipped. */
  private void checkRoundRead(String node, String cursor, IdentitySet older) throws IOException {
    RowCollector state = new RowCollector(attemptId);
    RowCollector log = new RowCollector(attemptId);
    SkippedRows skipped =
        reader
            .readRound(
                node, cursor, reader.takeCursor(node, cursor), state::createSink, log::createSink)
            .orElseThrow();
    assertThat(skipped.olderRowCount()).isEqualTo(older.getCardinality());
    assertThat(state.finish())
        .isEqualTo(RowScan.of(expected.subtract(older).subtract(skipped.newRows())));
    assertThat(skipped.newRows().subtract(expected.subtract(older)).isEmpty()).isTrue();
    assertThat(log.finish().valid().contains(2, expected.getRanges(2).getMaximum()))
        .isEqualTo(reader.isLogReadable());
  }

  private static void runWithRetries(IORunnable operation) {
    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .until(
            () -> {
              operation.run();
              return true;
            });
  }

  private void writeProbes(String node, int clientId, long first, long last) {
    LongStream.rangeClosed(first, last).forEach(sequence -> sendProbe(node, clientId, sequence));
    expected.add(clientId, first, last);
  }

  private void sendProbe(String node, int clientId, long sequence) {
    byte[] value = new byte[ProbeCodec.HEADER_BYTES];
    new ProbeCodec(attemptId)
        .encodeHeader(clientId, sequence, KEY, 0, KEY.length, value, 0, value.length);
    assertThat(ServerCluster.awaitReply(cluster.sendWrite(node, KEY, value)))
        .isEqualTo("ACKNOWLEDGED");
  }
}
