package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.OracleJson;

/** Reads the documented files of a trial's output directory. */
public record TrialFiles(Path directory, @Nullable ExistingCluster existingCluster) {
  private static final CSVFormat CSV_WITH_HEADER = CSVFormat.RFC4180.builder().setHeader().get();

  /** For a trial that starts its own servers. */
  public TrialFiles(Path directory) {
    this(directory, null);
  }

  public JsonNode readJson(String relativePath) throws IOException {
    return OracleJson.MAPPER.readTree(directory.resolve(relativePath).toFile());
  }

  /** Returns the entries of processes.json, or none if the file does not exist yet. */
  public List<JsonNode> listProcesses() throws IOException {
    return hasFile("processes.json")
        ? readJson("processes.json").required("processes").valueStream().toList()
        : List.of();
  }

  /** Returns the attempts so far, in order, if this is the directory of a campaign of one trial. */
  public List<TrialFiles> listAttempts() throws IOException {
    if (!hasFile("trials")) {
      return List.of();
    }
    try (Stream<Path> attempts = Files.list(directory.resolve("trials"))) {
      return attempts.sorted().map(TrialFiles::new).toList();
    }
  }

  public boolean hasFile(String relativePath) {
    return Files.exists(directory.resolve(relativePath));
  }

  IdentitySet readIdentities(String fileName) throws IOException {
    IdentitySet identities = new IdentitySet();
    readRecordingRows(fileName, row -> addRow(identities, row));
    return identities;
  }

  /** Adds the range in {@code row}. Returns false if it overlaps {@code identities}. */
  static boolean addRow(IdentitySet identities, CSVRecord row) {
    return identities.addRange(
        Integer.parseInt(row.get("client_id")),
        Long.parseLong(row.get("first_sequence")),
        Long.parseLong(row.get("last_sequence")));
  }

  void readRecordingRows(String fileName, Consumer<CSVRecord> consumer) throws IOException {
    readRows(Files.newBufferedReader(directory.resolve("recording").resolve(fileName)), consumer);
  }

  /** Streams the rows of {@code reader} and closes it. */
  static void readRows(Reader reader, Consumer<CSVRecord> consumer) throws IOException {
    try (CSVParser parser = CSV_WITH_HEADER.parse(reader)) {
      parser.forEach(consumer);
    }
  }
}
