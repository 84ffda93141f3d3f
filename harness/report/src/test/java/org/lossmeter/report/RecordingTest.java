package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.CorruptRow;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.RecordingBuilder;

class RecordingTest {
  @TempDir Path directory;

  private final RecordingBuilder builder =
      new RecordingBuilder()
          .addPresent(2, 1, 9_000, Outcome.ACKNOWLEDGED)
          .addAbsent(1, 1, 4_000, Outcome.ACKNOWLEDGED)
          .addAbsent(1, 4_001, 6_000, Outcome.UNCOVERED);

  @BeforeEach
  void writeRecording() throws IOException {
    builder.markers.add(new Marker(1, "fault", 3_999, 4_002));
    builder.events.add(
        new Event(
            "database-1",
            EventKinds.LOG_TRUNCATED,
            "",
            Map.of("records", "4000", "text", "a,\"b\"\r\n\u00e9")));

    builder.writeTo(directory);
  }

  static List<String> listFiles() {
    return Stream.concat(Manifest.LISTED_FILES.stream(), Stream.of(Manifest.FILE_NAME)).toList();
  }

  @Test
  void writesDocumentedColumns() {
    assertThat(directory.resolve("outcomes.csv"))
        .hasContent(
            """
        client_id,first_sequence,last_sequence,outcome,node
        1,1,4000,acknowledged,database-1
        1,4001,6000,uncovered,database-1
        2,1,9000,acknowledged,database-1
        """);
    assertThat(directory.resolve("state.csv"))
        .hasContent("client_id,first_sequence,last_sequence\n2,1,9000\n");
    assertThat(directory.resolve("markers.csv"))
        .hasContent("client_id,step,before,after\n1,fault,3999,4002\n");
  }

  @Test
  void roundTripsEventsAndAnomalies() throws IOException {
    RowScan state =
        new RowScan(
            builder.state,
            builder.state,
            List.of(new CorruptRow(-3, Long.MIN_VALUE, "")),
            4,
            20_000);
    Recording recording =
        new Recording(
            builder.build().trial(),
            builder.events,
            builder.outcomes,
            builder.markers,
            state,
            RowScan.of(builder.log));

    RecordingWriter.commit(directory, RecordingWriter.writeFiles(recording, directory));

    assertThat(RecordingReader.read(directory)).isEqualTo(recording);
  }

  @ParameterizedTest
  @CsvSource({"tr-TR,Asia/Kathmandu", "de-DE,America/St_Johns", "ar-EG-u-nu-arab,Pacific/Apia"})
  void producesIdenticalBytesInAnyLocaleAndTimeZone(String languageTag, String zoneId)
      throws IOException {
    byte[] expected = Json.toIndentedBytes(TrialAnalyzer.analyze(builder.build()));
    Locale originalLocale = Locale.getDefault();
    TimeZone originalZone = TimeZone.getDefault();
    try {
      Locale.setDefault(Locale.forLanguageTag(languageTag));
      TimeZone.setDefault(TimeZone.getTimeZone(zoneId));
      Path copy = directory.resolve("copy");
      builder.writeTo(copy);

      assertThat(copy.resolve("SHA256SUMS"))
          .hasSameBinaryContentAs(directory.resolve("SHA256SUMS"));
      assertThat(Json.toIndentedBytes(TrialAnalyzer.analyze(copy))).isEqualTo(expected);
    } finally {
      Locale.setDefault(originalLocale);
      TimeZone.setDefault(originalZone);
    }
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void detectsAlteredTruncatedAndMissingFile(String fileName) throws IOException {
    Path file = directory.resolve(fileName);
    byte[] original = Files.readAllBytes(file);
    for (int index = 0; index < original.length; index += 13) {
      byte[] altered = original.clone();
      altered[index] ^= 1;
      Files.write(file, altered);
      assertDamaged("SHA256SUMS");
    }
    Files.write(file, Arrays.copyOf(original, original.length / 2));
    assertDamaged(fileName);
    Files.delete(file);
    assertDamaged(fileName + " is missing");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "outcomes.csv|1,4001|1,4000",
        "outcomes.csv|uncovered|unknown",
        "outcomes.csv|client_id|client",
        "state.csv|2,1,9000|2,9000,1",
        "log.csv|2,1,9000|2,1",
        "markers.csv|3999|\"x",
        "events.csv|{|[",
        "trial.json|\"attempt_id\"|\"unknown\""
      })
  void detectsMalformedFileWithMatchingChecksum(
      String fileName, String original, String replacement) throws IOException {
    replaceWithChecksum(fileName, original, replacement);

    assertDamaged(fileName + " is malformed");
  }

  @Test
  void keepsOutcomesAndMarkersOfInvalidTrialWithoutCountingThem() throws IOException {
    builder.invalidity = new Invalidity(Reason.FINAL_READ_FAILED, "timeout");
    Recording recording =
        Recording.createInvalid(
            builder.build().trial(), builder.events, builder.outcomes, Markers.of(builder.markers));
    RecordingWriter.commit(directory, RecordingWriter.writeFiles(recording, directory));

    assertThat(RecordingReader.read(directory).outcomes()).isEqualTo(builder.outcomes);
    assertThat(RecordingReader.read(directory).markers().listByClient()).isEqualTo(builder.markers);
    TrialResult result = TrialAnalyzer.analyze(directory);
    assertThat(result.counts()).isNull();
    assertThat(result.rounds())
        .containsExactly(
            new TrialResult.Round(
                1,
                Verdict.INVALID,
                List.of(Reason.FINAL_READ_FAILED),
                result.reasonDetails(),
                null,
                null,
                null,
                null,
                Map.of()));
  }

  @Test
  void refusesNewerFormatVersion() throws IOException {
    replaceWithChecksum(
        "trial.json",
        "\"format_version\": " + TrialRecord.FORMAT_VERSION,
        "\"format_version\": 99");

    assertThatThrownBy(() -> TrialAnalyzer.analyze(directory))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("format_version 99");
  }

  @Test
  void refusesToCommitAlteredFiles() throws IOException {
    Path staged = directory.resolve("staged");
    String checksums = RecordingWriter.writeFiles(builder.build(), staged);
    Files.writeString(staged.resolve("log.csv"), "");

    assertThatThrownBy(() -> RecordingWriter.commit(staged, checksums))
        .isInstanceOf(DamagedRecordingException.class);
    assertThat(staged.resolve("SHA256SUMS")).doesNotExist();
  }

  private void replaceWithChecksum(String fileName, String original, String replacement)
      throws IOException {
    Path file = directory.resolve(fileName);
    String oldLine = Manifest.formatLine(file);
    Files.writeString(file, Files.readString(file).replace(original, replacement));
    Files.writeString(
        directory.resolve("SHA256SUMS"),
        Manifest.readText(directory).replace(oldLine, Manifest.formatLine(file)));
  }

  private void assertDamaged(String expectedDetail) throws IOException {
    TrialResult result = TrialAnalyzer.analyze(directory);
    assertThat(result.reasons()).containsExactly(Reason.RECORDING_DAMAGED);
    assertThat(result.counts()).isNull();
    assertThat(result.reasonDetails().get(0)).contains(expectedDetail);
  }
}
