package org.lossmeter.benchmarks;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.apache.commons.io.FileUtils;

/**
 * Time from the end of the load to the verdict, beside DuckDB's reconciliation of as many rows. The
 * trial writes its rows faster than real time; DuckDB reads tables that are already loaded.
 */
final class VerdictSuite {
  /** The load script leaves out one row in this many. */
  private static final long ROWS_PER_LOSS = 10_000;

  private static final long FILL_RATE = 1_000_000;

  private VerdictSuite() {}

  static void runRound(BenchmarkOptions options, Figures figures)
      throws IOException, InterruptedException, SQLException {
    TrialRun trial =
        TrialRun.runTrial(
            options,
            "load.clients=" + options.clients,
            "load.clients_per_connection=" + options.clients / 8,
            "load.rate=" + FILL_RATE,
            "load.writes=" + options.rows);
    trial.addOverheadFigures("verdict trial", figures);
    addResourceFigures(trial, figures);
    double own =
        figures.addValue(
            "lossmeter, end of load to verdict (s)",
            trial.getFigure("/load_end_to_verdict_millis") / 1e3);
    try (Workspace workspace = options.createWorkspace()) {
      String url = "jdbc:duckdb:" + workspace.resolvePath("reference.duckdb");
      long lossCount = options.rows / ROWS_PER_LOSS;
      try (Connection connection = DriverManager.getConnection(url);
          Statement statement = connection.createStatement()) {
        statement.execute("SET VARIABLE row_count = " + lossCount * ROWS_PER_LOSS);
        statement.execute(readScript("load"));
      }
      for (String query : List.of("anti-join", "bitmap")) {
        double seconds =
            figures.addValue("DuckDB " + query + " (s)", timeQuery(url, query, lossCount));
        figures.addValue("lossmeter / DuckDB " + query, own / seconds);
      }
    }
  }

  private static void addResourceFigures(TrialRun trial, Figures figures) {
    figures.addValue(
        "peak memory of agent plus controller (MiB)",
        (trial.getFigure("/roles/agent/peak_resident_bytes")
                + trial.getFigure("/roles/controller/peak_resident_bytes"))
            / FileUtils.ONE_MB);
    for (String role : List.of("database", "ledger")) {
      // The killed primary stops growing, so a mean over the nodes would be too low.
      figures.addValue(
          "disk of the largest " + role + " node (bytes/write)",
          trial
              .metrics()
              .required("processes")
              .propertyStream()
              .filter(process -> process.getKey().startsWith(role))
              .mapToDouble(
                  process -> process.getValue().required("disk_bytes_per_write").asDouble())
              .max()
              .orElseThrow());
    }
  }

  private static double timeQuery(String url, String query, long expectedRowCount)
      throws IOException, SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute("SET threads = " + Runtime.getRuntime().availableProcessors());
      long startNanos = System.nanoTime();
      long rowCount = 0;
      try (ResultSet rows = statement.executeQuery(readScript(query))) {
        while (rows.next()) {
          rowCount++;
        }
      }
      Workspace.checkCount("the row count of the " + query + " query", expectedRowCount, rowCount);
      return (System.nanoTime() - startNanos) / 1e9;
    }
  }

  private static String readScript(String name) throws IOException {
    return Resources.toString(
        Resources.getResource(VerdictSuite.class, name + ".sql"), StandardCharsets.UTF_8);
  }
}
