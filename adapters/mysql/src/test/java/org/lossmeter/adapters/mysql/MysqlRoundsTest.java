package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.RoundsCheck;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.RowSink;
import org.lossmeter.recording.observation.RestoreObservation;

@Tag("extended")
class MysqlRoundsTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void readsNewRowsAndRestoresADivergedPrimary(String type, @TempDir Path directory)
      throws IOException {
    RoundsCheck.checkRounds(cluster, directory, type, "data/ibdata1");
    assertThat(cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR))
        .noneMatch(report -> report.kind().isDamage());
    MysqlStatements.executeStatements(
        cluster,
        NODE_2,
        "SET sql_log_bin = 0",
        "DELETE FROM "
            + ProbeTable.forAttempt(cluster.getContext().plan().attemptId()).name()
            + " ORDER BY probe_value LIMIT 2");

    assertThat(cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR))
        .filteredOn(report -> report.rowCount() == 2)
        .extracting(RestoreObservation::kind)
        .containsExactly(
            RestoreObservation.Kind.MISSING_ROWS, RestoreObservation.Kind.ROWS_CORRECTED);
  }

  @Test
  void rewoundReplicaConfirmsTheCommitThatWaitsForIt(@TempDir Path directory) throws IOException {
    cluster.startCluster(
        directory,
        "mariadb",
        "fault.count=2",
        "database.settings.rpl_semi_sync_master_wait_point=AFTER_SYNC");
    for (String replica : List.of(NODE_2, ServerCluster.NODE_3)) {
      MysqlStatements.executeStatements(cluster, replica, "STOP REPLICA");
    }
    RecordingListener reply = cluster.sendWrite(NODE_1, "a waiting commit");
    MysqlStatements.waitUntil(
        () ->
            MysqlStatements.runQuery(cluster, NODE_1, SemiSyncStatus::queryStatus)
                    .waitingSessionCount()
                == 1);

    cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR);

    assertThat(ServerCluster.awaitReply(reply)).isEqualTo("ACKNOWLEDGED");
    assertThat(cluster.readValues(NODE_2)).containsExactly("a waiting commit");
  }

  /** SHOW BINARY LOGS blocks while a second commit group is behind one that awaits a replica. */
  @Test
  void readsANewPrimaryWithoutAReplicaUnderAfterSync(@TempDir Path directory) throws IOException {
    cluster.startCluster(
        directory,
        "mariadb",
        "fault.count=2",
        "database.settings.rpl_semi_sync_master_wait_point=AFTER_SYNC");
    ServerCluster.awaitReply(cluster.sendWrite(NODE_1, "earlier file"));
    MysqlStatements.awaitRowCount(cluster, NODE_2, 1);
    MysqlStatements.executeStatements(
        cluster, NODE_2, "FLUSH LOCAL BINARY LOGS", "FLUSH LOCAL BINARY LOGS");
    // A power cut leaves such a tail, at which the server's stream of files ends.
    Files.write(
        directory.resolve(NODE_2 + "-data/server/data/binlog.000001"),
        new byte[100],
        StandardOpenOption.APPEND);
    cluster.killNode(NODE_1);
    cluster.killNode(ServerCluster.NODE_3);
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().promote(NODE_2, 2, List.of(ServerCluster.NODE_3), true);
    RowSink sink = (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {};

    try (RowReader reader = cluster.createRowReader()) {
      String cursor = reader.takeCursor(NODE_2, RowReader.NO_CURSOR);
      assertThat(reader.readNewRows(NODE_2, cursor, () -> sink, () -> sink)).isTrue();
      RecordingListener firstReply = sendLoggedWrite(NODE_2, "first group");
      RecordingListener secondReply = sendLoggedWrite(NODE_2, "second group");
      assertThat(firstReply.getCalls()).isEmpty();
      assertThat(secondReply.getCalls()).isEmpty();

      assertThat(reader.readNewRows(NODE_2, cursor, () -> sink, () -> sink)).isTrue();
      assertThat(MysqlStatements.readLogValues(reader, NODE_2))
          .containsExactlyInAnyOrder("earlier file", "first group", "second group");
      assertThat(firstReply.getCalls()).isEmpty();
    }
  }

  @Test
  void divergedReplicaIsIdleIfItsRelayLogEndsInsideATransaction(@TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, "mariadb", "replication.mode=async");
    MysqlStatements.failOver(cluster, 2, NODE_2, ServerCluster.NODE_3);
    MysqlStatements.insertProbe(cluster, NODE_1, 1);
    cluster.getAdmin().repoint(NODE_1, 2, NODE_2);
    MysqlStatements.insertProbe(cluster, NODE_2, 2);
    MysqlStatements.awaitRowCount(cluster, NODE_1, 2);
    Flavor flavor = new MariadbFlavor();

    MysqlStatements.waitUntil(
        () ->
            MysqlStatements.runQuery(
                cluster,
                NODE_1,
                session -> {
                  Map<String, String> status =
                      new HashMap<>(flavor.queryChannels(session).get(0).values());
                  status.put("Read_Master_Log_Pos", Integer.toString(Integer.MAX_VALUE));
                  return flavor.isRelayLogApplied(session, new SqlRow(status));
                }));
  }

  /** Sends a write and waits until it is in the binary log of {@code node}. */
  private RecordingListener sendLoggedWrite(String node, String value) throws IOException {
    String query = "SELECT @@gtid_binlog_pos";
    String previousPosition = MysqlStatements.queryText(cluster, node, query);
    RecordingListener reply = cluster.sendWrite(node, value);
    MysqlStatements.waitUntil(
        () -> !previousPosition.equals(MysqlStatements.queryText(cluster, node, query)));
    return reply;
  }
}
