package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.ProbeCodec;

@Tag("extended")
class OlderRowCountTest {
  private static final byte[] KEY = {'k'};

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void lateRowDoesNotHideADeletedOne(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "mariadb", "replication.mode=async", "fault.count=2");

    try (RowReader reader = cluster.createRowReader();
        SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forAdmin(cluster.getContext()))) {
      // The 60 gaps need more than one query.
      for (long sequence = 1; sequence <= 121; sequence += 2) {
        insertProbe(pool, sequence);
      }
      String cursor = reader.takeCursor(NODE_1, reader.takeCursor(NODE_1, RowReader.NO_CURSOR));
      assertThat(reader.countOlderRows(NODE_1, cursor)).hasValue(60);

      insertProbe(pool, 118);
      insertProbe(pool, 122);
      String delete =
          "DELETE FROM %s ORDER BY %s LIMIT 1".formatted(getTableName(), ProbeTable.VALUE_COLUMN);
      pool.runUpdate(NODE_1, TIMEOUT, session -> session.executeStatement(delete));

      assertThat(reader.countOlderRows(NODE_1, cursor)).hasValue(59);
    }
  }

  @Test
  void changedRowMakesTheCountUnknown(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "mariadb", "replication.mode=async", "fault.count=2");
    try (RowReader reader = cluster.createRowReader();
        SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forAdmin(cluster.getContext()))) {
      String cursor = RowReader.NO_CURSOR;
      for (long sequence = 1; sequence <= 4; sequence++) {
        insertProbe(pool, sequence);
        cursor = reader.takeCursor(NODE_1, cursor);
      }
      assertThat(reader.countOlderRows(NODE_1, cursor)).hasValue(3);

      String update =
          "UPDATE %s SET %s = 'x' ORDER BY %s LIMIT 1"
              .formatted(getTableName(), ProbeTable.KEY_COLUMN, ProbeTable.VALUE_COLUMN);
      pool.runUpdate(NODE_1, TIMEOUT, session -> session.executeStatement(update));

      assertThat(reader.countOlderRows(NODE_1, cursor)).isEmpty();
    }
  }

  private void insertProbe(SqlSessionPool pool, long sequence) throws IOException {
    byte[] value = new byte[ProbeCodec.HEADER_BYTES];
    new ProbeCodec(cluster.getContext().plan().attemptId())
        .encodeHeader(1, sequence, KEY, 0, KEY.length, value, 0, value.length);
    String insert =
        "INSERT INTO %s (%s, %s) VALUES ('k', x'%s')"
            .formatted(
                getTableName(),
                ProbeTable.KEY_COLUMN,
                ProbeTable.VALUE_COLUMN,
                HexFormat.of().formatHex(value));
    pool.runUpdate(NODE_1, TIMEOUT, session -> session.executeStatement(insert));
  }

  private String getTableName() {
    return ProbeTable.forAttempt(cluster.getContext().plan().attemptId()).name();
  }
}
