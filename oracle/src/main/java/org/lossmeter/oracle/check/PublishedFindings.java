package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.oracle.OracleJson;

/** Collects the files of {@code round-findings/}, which lossmeter deletes at the trial's end. */
public final class PublishedFindings {
  private static final int POLL_INTERVAL_MILLIS = 50;

  private record FileVersion(Object fileKey, FileTime modifiedTime, long size) {}

  private PublishedFindings() {}

  /** Blocks until the trial has a result. Returns the versions of each round in order. */
  public static List<JsonNode> collectVersions(TrialFiles files)
      throws IOException, InterruptedException {
    Map<Path, FileVersion> latestByPath = new HashMap<>();
    List<JsonNode> versions = new ArrayList<>();
    while (!files.hasFile("result.json")) {
      try (DirectoryStream<Path> paths =
          Files.newDirectoryStream(files.directory().resolve("round-findings"), "*.json")) {
        for (Path path : paths) {
          BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
          FileVersion version =
              new FileVersion(
                  attributes.fileKey(), attributes.lastModifiedTime(), attributes.size());
          if (!version.equals(latestByPath.get(path))) {
            versions.add(OracleJson.MAPPER.readTree(Files.readAllBytes(path)));
            latestByPath.put(path, version);
          }
        }
      } catch (NoSuchFileException e) {
        // Nothing is published yet, or the recording has replaced the findings.
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return versions;
  }
}
