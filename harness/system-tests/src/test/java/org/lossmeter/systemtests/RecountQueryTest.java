package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.NullNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.result.Counts;
import org.lossmeter.rules.trial.RoundsBuilder;
import org.lossmeter.rules.trial.RoundsModel;
import org.lossmeter.rules.trial.VerdictRules;

/** Runs the documented DuckDB query, which shares no code with the reconciler. */
class RecountQueryTest {
  private static final Path QUERY_FILE = Path.of("../../docs/recount.sql");

  @TempDir Path directory;

  @Test
  void agreesWithReconcilerOnRealRecording() throws Exception {
    assertQueryAgrees(RecordedTrialTest.FIXTURE.resolve("recording"));
    assertQueryAgrees(LegacyTrialTest.FIXTURES.resolve("format-2-trials/unread-primary/recording"));
    assertQueryAgrees(
        RecordedCampaignTest.FIXTURE.resolve(RecordedCampaignTest.LOG_ONLY).resolve("recording"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void agreesWithReconcilerOnRandomRecording(boolean logReadable) throws Exception {
    Random random = new Random(23);
    Outcomes outcomes = new Outcomes();
    for (int clientId = 1; clientId <= 20; clientId++) {
      for (long first = 1; first < 1_000; first += 10) {
        outcomes.add(
            clientId, first, first + 9, List.of(Outcome.values()).get(random.nextInt(4)), "");
      }
    }
    TrialRecord trial =
        new TrialRecord(
            TrialRecord.FORMAT_VERSION,
            "test",
            "a1",
            Map.of(),
            "kill-9",
            1,
            NullNode.getInstance(),
            Map.of(),
            null,
            new SealEvidence(1, List.of(), 2_000, 0),
            null,
            null,
            null,
            logReadable,
            null,
            /* roundLogsComplete= */ false,
            null);
    Recording recording =
        new Recording(
            trial,
            List.of(),
            outcomes,
            List.of(),
            generateScan(random),
            logReadable ? generateScan(random) : RowScan.empty());
    RecordingWriter.commit(directory, RecordingWriter.writeFiles(recording, directory));

    assertQueryAgrees(directory);
  }

  @Test
  void agreesWithReconcilerOnRandomRounds() throws Exception {
    for (int seed = 0; seed < 12; seed++) {
      Path recordingDirectory = directory.resolve("seed-" + seed);
      RecordingWriter.commit(
          recordingDirectory,
          RecordingWriter.writeFiles(new RoundsModel(seed).recording, recordingDirectory));
      assertQueryAgrees(recordingDirectory);
    }
  }

  @Test
  void packedRecordingKeepsItsContentAndAgreesWithReconciler() throws Exception {
    RoundsBuilder builder = new RoundsBuilder(3, 12_000);
    IdentitySet old = builder.sendWrites(7, 5, Outcome.ACKNOWLEDGED);
    IdentitySet unanswered = builder.sendWrites(3, Outcome.UNANSWERED);
    builder.injectFault();
    builder.finishRound(builder.createRows(unanswered), false);
    IdentitySet logOnly = builder.sendWrites(11_000, 2, Outcome.ACKNOWLEDGED);
    builder.replaceClient(11_000);
    builder.injectFault();
    builder.finishRound(
        new ReadRows(
            builder.createRows(unanswered, old, logOnly).state(),
            builder.createRows(unanswered, old).log()),
        true);
    builder.injectFault();
    Recording recording = builder.build(builder.createRows(unanswered));
    RecordingWriter.commit(directory, RecordingWriter.writeFiles(recording, directory));

    Recording read = RecordingReader.read(directory);
    assertThat(Files.size(directory.resolve(Manifest.PACKED))).isLessThan(10_000);
    assertThat(read.markers()).isEqualTo(recording.markers());
    assertThat(read.reads()).isEqualTo(recording.reads());
    assertThat(TrialAnalyzer.analyze(read).lossBounds()).isEqualTo(new LossBounds(5, 7));
    assertQueryAgrees(directory);
  }

  @Test
  void agreesWithReconcilerOnAnApplicationsReplacedClient() throws Exception {
    RoundsBuilder builder = new RoundsBuilder(2, 5);
    builder.applicationClientCount = 2;
    IdentitySet returning = builder.sendWrites(4, 3, Outcome.ACKNOWLEDGED);
    builder.replaceClient(4);
    builder.injectFault();
    builder.finishRound(builder.createRows(returning), false);
    builder.injectFault();
    RecordingWriter.commit(
        directory, RecordingWriter.writeFiles(builder.build(builder.createRows()), directory));

    assertThat(TrialAnalyzer.analyze(directory).lossBounds()).isEqualTo(new LossBounds(3, 3));
    assertQueryAgrees(directory);
  }

  private static RowScan generateScan(Random random) {
    IdentitySet valid = new IdentitySet();
    for (int index = 0; index < 800; index++) {
      long first = random.nextLong(1, 1_100);
      valid.add(random.nextInt(1, 22), first, first + random.nextInt(30));
    }
    return RowScan.of(valid);
  }

  private static void assertQueryAgrees(Path recordingDirectory) throws IOException, SQLException {
    Counts counts = TrialAnalyzer.analyze(recordingDirectory).counts();
    assertThat(runQuery(recordingDirectory))
        .isEqualTo(
            Map.of(
                "acknowledged",
                List.of(
                    counts.acknowledgedPresent(),
                    counts.lost() + counts.acknowledgedLogOnly(),
                    counts.acknowledgedLogOnly()),
                "unanswered",
                List.of(
                    counts.unansweredPresent(),
                    counts.unansweredAbsent(),
                    counts.unansweredLogOnly()),
                "rejected",
                List.of(
                    counts.rejectedPresent(), counts.rejectedAbsent(), counts.rejectedLogOnly()),
                "uncovered",
                List.of(
                    counts.uncoveredPresent(), counts.uncoveredAbsent(), counts.uncoveredLogOnly()),
                "bounds",
                List.of(counts.lost(), VerdictRules.computeLossBounds(counts).upper())));
  }

  /** Returns the present, absent and log-only writes by outcome, and the loss bounds. */
  private static Map<String, List<Long>> runQuery(Path recordingDirectory)
      throws IOException, SQLException {
    Map<String, List<Long>> cells = new HashMap<>();
    for (Outcome outcome : Outcome.values()) {
      cells.put(outcome.getLabel(), List.of(0L, 0L, 0L));
    }
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("SET threads = 1");
      statement.execute(
          "SET file_search_path = " + statement.enquoteLiteral(recordingDirectory.toString()));
      try (ResultSet rows = statement.executeQuery(Files.readString(QUERY_FILE))) {
        long lowerBound = 0;
        long upperBound = 0;
        while (rows.next()) {
          lowerBound += rows.getLong("lost");
          upperBound += rows.getLong("upper_bound");
          cells.put(
              rows.getString("outcome"),
              List.of(rows.getLong("present"), rows.getLong("absent"), rows.getLong("log_only")));
        }
        cells.put("bounds", List.of(lowerBound, upperBound));
      }
    }
    return cells;
  }
}
