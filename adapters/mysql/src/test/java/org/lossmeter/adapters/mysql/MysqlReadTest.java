package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.testkit.LoadSession;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.RowSink;

/** Reads an attached cluster whose defaults and log formats differ from lossmeter's. */
@Tag("extended")
class MysqlReadTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @CsvSource({"mysql, binlog_transaction_compression", "mariadb, log_bin_compress"})
  void readsReturnEveryRowOfTheTableAndOfTheLog(
      String type, String compression, @TempDir Path directory) throws Exception {
    cluster.startCluster(directory, type);
    DatabaseLogin login = MysqlStatements.getLogin(cluster);
    storeGlobals(
        "sql_select_limit = 1",
        "sql_safe_updates = 1",
        "max_join_size = 1",
        "completion_type = 'RELEASE'",
        "sql_mode = 'ANSI,NO_BACKSLASH_ESCAPES'");
    MysqlStatements.runWithRetries(() -> cluster.attachCluster(login));
    AdapterContext context = cluster.createAttachedContext(login);
    List<String> expected = new ArrayList<>();
    try (LoadSession load = new LoadSession(context)) {
      for (String assignment :
          List.of(
              "binlog_format = 'MIXED'",
              compression + " = ON",
              "binlog_format = 'ROW'",
              "binlog_row_image = 'MINIMAL'",
              "binlog_checksum = 'NONE'",
              compression + " = OFF")) {
        storeGlobals(assignment);
        // MariaDB compresses only events of at least 256 bytes.
        expected.add(assignment.repeat(20));
        assertThat(awaitReply(load.sendWrite(NODE_1, assignment.repeat(20))))
            .isEqualTo("ACKNOWLEDGED");
      }
    }
    RowReader reader = Adapters.find(type).createRowReader(context);
    List<String> state = new CopyOnWriteArrayList<>();
    reader.readState(NODE_1, () -> createSink(state));
    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        "SET sql_log_bin = 0",
        "DELETE FROM " + ProbeTable.forAttempt(context.plan().attemptId()).name());
    List<String> log = new CopyOnWriteArrayList<>();
    reader.readLog(NODE_1, () -> createSink(log));

    assertThat(state).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(reader.isLogReadable()).isTrue();
    assertThat(log).containsExactlyInAnyOrderElementsOf(expected);
  }

  private void storeGlobals(String... assignments) throws IOException {
    MysqlStatements.executeStatements(
        cluster, NODE_1, "SET GLOBAL " + String.join(", GLOBAL ", assignments));
  }

  private static RowSink createSink(List<String> values) {
    return (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
        values.add(new String(value, valueOffset, valueLength, UTF_8));
  }
}
