package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.common.Numbers;

/**
 * The content of {@code kept-data.json} and {@code dropped-data.json}: sizes of data directories.
 */
public record DataFiles(long bytes, Map<String, Long> bytesByProcess) {
  public static final String KEPT = "kept-data.json";
  public static final String DROPPED = "dropped-data.json";

  /** Version 0.1.0 wrote only {@code bytes}. */
  public DataFiles {
    bytesByProcess = new TreeMap<>(Objects.requireNonNullElse(bytesByProcess, Map.of()));
  }

  /** Returns no data if {@code file} does not exist. */
  public static DataFiles read(Path file) throws IOException {
    return Files.exists(file)
        ? Json.getMapper().readValue(file.toFile(), DataFiles.class)
        : new DataFiles(0, Map.of());
  }

  /** Deletes {@code file} if {@code bytesByProcess} is empty. */
  public static void write(Path file, Map<String, Long> bytesByProcess) throws IOException {
    if (bytesByProcess.isEmpty()) {
      Files.deleteIfExists(file);
    } else {
      long bytes = bytesByProcess.values().stream().reduce(0L, Long::sum);
      DurableFiles.replace(file, Json.toIndentedBytes(new DataFiles(bytes, bytesByProcess)));
    }
  }

  /** Says which of an attempt's data was kept for investigation, and which was dropped. */
  public static List<String> describeRetention(Path trialDirectory) throws IOException {
    DataFiles kept = read(trialDirectory.resolve(KEPT));
    DataFiles dropped = read(trialDirectory.resolve(DROPPED));
    List<String> lines = new ArrayList<>();
    if (!kept.bytesByProcess.isEmpty()) {
      lines.add("Kept the data of " + kept.listProcesses() + " at the paths in processes.json.");
    }
    if (!dropped.bytesByProcess.isEmpty()) {
      lines.add(
          "Dropped the data of "
              + dropped.listProcesses()
              + ", which did not fit --data-budget or an agent's --data-limit. The recording, which lists every lost write, and all logs are kept.");
    }
    return lines;
  }

  private String listProcesses() {
    return String.join(", ", bytesByProcess.keySet()) + " (" + Numbers.formatBytes(bytes) + ")";
  }
}
