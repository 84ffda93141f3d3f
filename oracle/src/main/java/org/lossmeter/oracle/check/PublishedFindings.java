package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.oracle.OracleJson;

/** Collects the files of {@code round-findings/}, which lossmeter deletes at the trial's end. */
public final class PublishedFindings {
  private static final int POLL_INTERVAL_MILLIS = 50;

  private PublishedFindings() {}

  /** Blocks until the trial has a result. Returns the versions in the order of publication. */
  public static List<JsonNode> collectVersions(TrialFiles files)
      throws IOException, InterruptedException {
    Map<Path, JsonNode> versions = new TreeMap<>();
    while (!files.hasFile("result.json")) {
      try (DirectoryStream<Path> paths =
          Files.newDirectoryStream(files.directory().resolve("round-findings"), "*.json")) {
        for (Path path : paths) {
          if (!versions.containsKey(path)) {
            versions.put(path, OracleJson.MAPPER.readTree(Files.readAllBytes(path)));
          }
        }
      } catch (NoSuchFileException e) {
        // Nothing is published yet, or the recording has replaced the findings.
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return List.copyOf(versions.values());
  }
}
