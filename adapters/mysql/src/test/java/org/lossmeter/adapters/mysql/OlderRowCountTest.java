package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.SkippedRows;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowSink;
import org.lossmeter.recording.observation.RestoreObservation;

@Tag("extended")
class OlderRowCountTest {

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "mariadb", "replication.mode=async", "fault.count=2");
  }

  @Test
  void lateRowDoesNotHideADeletedOne() throws IOException {

    try (RowReader reader = cluster.createRowReader()) {
      // The 60 gaps need more than one query.
      for (long sequence = 1; sequence <= 121; sequence += 2) {
        insertProbe(sequence);
      }
      String cursor = reader.takeCursor(NODE_1, reader.takeCursor(NODE_1, RowReader.NO_CURSOR));
      assertThat(reader.countOlderRows(NODE_1, cursor)).hasValue(60);

      insertProbe(118);
      insertProbe(122);
      String delete =
          "DELETE FROM %s ORDER BY %s LIMIT 1".formatted(getTableName(), ProbeTable.VALUE_COLUMN);
      MysqlStatements.executeStatements(cluster, NODE_1, delete);

      assertThat(reader.countOlderRows(NODE_1, cursor)).hasValue(59);
    }
  }

  @Test
  void changedRowMakesTheCountUnknown() throws IOException {
    try (RowReader reader = cluster.createRowReader()) {
      String cursor = RowReader.NO_CURSOR;
      for (long sequence = 1; sequence <= 4; sequence++) {
        insertProbe(sequence);
        cursor = reader.takeCursor(NODE_1, cursor);
      }
      assertThat(reader.countOlderRows(NODE_1, cursor)).hasValue(3);

      String update =
          "UPDATE %s SET %s = 'x' ORDER BY %s LIMIT 1"
              .formatted(getTableName(), ProbeTable.KEY_COLUMN, ProbeTable.VALUE_COLUMN);
      MysqlStatements.executeStatements(cluster, NODE_1, update);

      assertThat(reader.countOlderRows(NODE_1, cursor)).isEmpty();
    }
  }

  /** CRC32 is linear, so the same change of two rows often leaves the sum of their CRCs equal. */
  @Test
  void equalChangesOfTwoRowsMakeTheCountUnknown() throws IOException {
    String attemptId = cluster.getContext().plan().attemptId();
    Map<Long, Long> sequencesByCrcChange = new HashMap<>();
    long sequence = 0;
    Long pairedSequence = null;
    while (pairedSequence == null) {
      byte[] value = new byte[ProbeCodec.HEADER_BYTES];
      new ProbeCodec(attemptId)
          .encodeHeader(1, ++sequence, new byte[] {'k'}, 0, 1, value, 0, value.length);
      long crcChange = computeCrc('x', value) - computeCrc('k', value);
      pairedSequence = sequencesByCrcChange.get(-crcChange);
      sequencesByCrcChange.put(crcChange, sequence);
    }
    insertProbe(pairedSequence);
    insertProbe(sequence);
    try (RowReader reader = cluster.createRowReader()) {
      String cursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);
      assertThat(reader.countOlderRows(NODE_1, cursor)).hasValue(1);

      MysqlStatements.executeStatements(
          cluster,
          NODE_1,
          "UPDATE %s SET %s = 'x'".formatted(getTableName(), ProbeTable.KEY_COLUMN));

      assertThat(reader.countOlderRows(NODE_1, cursor)).isEmpty();
    }
  }

  private static long computeCrc(char key, byte[] value) {
    CRC32 crc = new CRC32();
    crc.update(key);
    crc.update(value);
    return crc.getValue();
  }

  /** Row 1 is older, and row 3 was read for the next cursor. Rows 4 and 6 arrive after that. */
  @Test
  void roundReadReturnsOnlyLateRowsAndFindsEveryChange() throws IOException {
    try (RowReader reader = cluster.createRowReader()) {
      insertProbe(1);
      insertProbe(2);
      String cursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);
      insertProbe(3);
      insertProbe(5);
      String nextCursor = reader.takeCursor(NODE_1, cursor);
      insertProbe(4);
      insertProbe(6);
      RowCollector state = new RowCollector(cluster.getContext().plan().attemptId());
      Supplier<RowSink> unused = new RowCollector("")::createSink;

      SkippedRows skipped =
          reader.readRound(NODE_1, cursor, nextCursor, state::createSink, unused).orElseThrow();

      assertThat(skipped.olderRowCount()).isEqualTo(1);
      assertThat(listSequences(skipped.newRows())).containsExactly(2L, 3L, 5L);
      assertThat(listSequences(state.finish().valid())).containsExactly(4L, 6L);
      MysqlStatements.executeStatements(
          cluster, NODE_1, "CREATE TABLE original AS SELECT * FROM " + getTableName());
      String delete = "DELETE FROM %1$s WHERE ASCII(SUBSTRING(probe_value, 12)) = %2$s";
      String duplicate =
          "INSERT INTO %1$s SELECT * FROM original WHERE ASCII(SUBSTRING(probe_value, 12)) = 2";
      String update =
          "UPDATE %1$s SET probe_key = 'x' WHERE ASCII(SUBSTRING(probe_value, 12)) = %2$s";
      for (int sequence : List.of(1, 3)) {
        for (List<String> change :
            List.of(List.of(delete), List.of(delete, duplicate), List.of(update))) {
          for (String statement : change) {
            MysqlStatements.executeStatements(
                cluster, NODE_1, statement.formatted(getTableName(), sequence));
          }

          assertThat(reader.readRound(NODE_1, cursor, nextCursor, unused, unused))
              .as("%s on row %s", change, sequence)
              .isEmpty();

          MysqlStatements.executeStatements(
              cluster,
              NODE_1,
              "DELETE FROM " + getTableName(),
              "INSERT INTO %s SELECT * FROM original".formatted(getTableName()));
          assertThat(reader.readRound(NODE_1, cursor, nextCursor, unused, unused)).isPresent();
        }
      }
    }
  }

  private static List<Long> listSequences(IdentitySet rows) {
    return rows.streamRanges()
        .flatMap(
            range -> LongStream.rangeClosed(range.firstSequence(), range.lastSequence()).boxed())
        .toList();
  }

  @Test
  void restoreReportsTheOlderRowsThatItCopies() throws IOException {
    String cursor;
    try (RowReader reader = cluster.createRowReader()) {
      insertProbe(1);
      insertProbe(2);
      MysqlStatements.runWithRetries(() -> cluster.getAdmin().restoreReplication(NODE_1));
      cursor = reader.takeCursor(NODE_1, RowReader.NO_CURSOR);
      insertProbe(3);
      MysqlStatements.runWithRetries(() -> cluster.getAdmin().restoreReplication(NODE_1));
    }
    MysqlStatements.executeStatements(
        cluster,
        NODE_2,
        "SET sql_log_bin = 0",
        "DELETE FROM %s ORDER BY %s LIMIT 2".formatted(getTableName(), ProbeTable.VALUE_COLUMN));

    assertThat(cluster.restoreNode(NODE_2, NODE_1, cursor))
        .filteredOn(observation -> observation.rowCount() == 2)
        .extracting(RestoreObservation::kind)
        .containsExactly(
            RestoreObservation.Kind.MISSING_ROWS, RestoreObservation.Kind.ROWS_CORRECTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreReportsMissingRowsThatNoBinaryLogHas(boolean diverged) throws IOException {
    ClusterAdmin admin = cluster.getAdmin();
    insertProbe(1);
    insertProbe(2);
    MysqlStatements.runWithRetries(() -> admin.restoreReplication(NODE_1));
    for (String replica : List.of(NODE_2, NODE_3)) {
      // The restore deletes the binary log of a node that does not replicate.
      MysqlStatements.executeStatements(cluster, replica, "STOP REPLICA");
      cluster.restoreNode(replica, NODE_1, RowReader.NO_CURSOR);
    }
    MysqlStatements.failOver(cluster, 2, NODE_2, NODE_3);
    MysqlStatements.insertProbe(cluster, NODE_2, 3);
    MysqlStatements.awaitRowCount(cluster, NODE_3, 3);
    MysqlStatements.executeStatements(
        cluster,
        NODE_3,
        diverged ? "DROP TABLE IF EXISTS errant_transaction" : "DO 0",
        "SET sql_log_bin = 0",
        "DELETE FROM %s ORDER BY %s LIMIT 2".formatted(getTableName(), ProbeTable.VALUE_COLUMN));

    assertThat(cluster.restoreNode(NODE_3, NODE_2, RowReader.NO_CURSOR))
        .filteredOn(observation -> observation.rowCount() == 2)
        .extracting(RestoreObservation::kind)
        .containsExactly(
            RestoreObservation.Kind.MISSING_ROWS, RestoreObservation.Kind.ROWS_CORRECTED);
  }

  private void insertProbe(long sequence) throws IOException {
    MysqlStatements.insertProbe(cluster, NODE_1, sequence);
  }

  private String getTableName() {
    return MysqlStatements.getTableName(cluster);
  }
}
