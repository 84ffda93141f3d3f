package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
class DeletedRowsTrialTest {
  private static final int PASSWORD_LENGTH = 32;
  private static final String[] SETTINGS = {
    "database.type=mariadb",
    "load.clients=4",
    "load.rate=100",
    "failover.detection_timeout=2s",
    "fault.type=kill-9",
    "fault.varied=false",
    "fault.count=3"
  };

  @Test
  void rowsOfRoundOneThatRoundTwosPrimaryLacksAreLostInRoundTwo(@TempDir Path directory)
      throws Exception {
    AdapterContractTest.assumeRunnable(List.of(SETTINGS));
    try (RunningTrial trial = new RunningTrial(directory, SETTINGS)) {
      trial.process.awaitStderr("round 2 of 3");
      for (JsonNode process : trial.readJson("processes.json").get("processes")) {
        if (process.get("role").asText().equals("database")) {
          deleteOldestRows(trial, process.get("address").asText());
        }
      }

      JsonNode result = trial.awaitResult(3);
      assertThat(result.get("rounds"))
          .extracting(round -> round.at("/counts/lost").asLong())
          .containsExactly(0L, 20L, 0L);
    }
  }

  /** Deletes the first 20 rows of client 1 outside the binary log. */
  private static void deleteOldestRows(RunningTrial trial, String address)
      throws IOException, SQLException {
    String password =
        Files.readString(trial.outputDirectory.resolve("database.token"))
            .substring(0, PASSWORD_LENGTH);
    String table = "lossmeter_" + trial.readJson("attempt.json").get("attempt_id").asText();
    try (Connection connection =
            DriverManager.getConnection(
                "jdbc:mariadb://" + address + "/lossmeter", "lossmeter", password);
        Statement statement = connection.createStatement()) {
      statement.execute("SET SESSION sql_log_bin = 0");
      assertThat(statement.executeUpdate("DELETE FROM " + table + " ORDER BY probe_value LIMIT 20"))
          .isEqualTo(20);
      if (queryText(statement, "SELECT @@read_only").matches("1|ON")) {
        purgeBinaryLogs(statement);
      }
    }
  }

  /** Unless a restore happened to rewind the successor, the rows would still be in its log. */
  private static void purgeBinaryLogs(Statement statement) throws SQLException {
    statement.execute("FLUSH LOCAL BINARY LOGS");
    String newestFile = queryText(statement, "SHOW MASTER STATUS");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              statement.execute("PURGE BINARY LOGS TO '" + newestFile + "'");
              return queryText(statement, "SHOW BINARY LOGS").equals(newestFile);
            });
  }

  private static String queryText(Statement statement, String sql) throws SQLException {
    try (ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }
}
