package org.lossmeter.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.commons.io.FileUtils;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.recording.RoundFindings;

/**
 * Every version of an attempt's {@link RoundFindings}, each in a durable file of one directory.
 * Each agent and the coordinator keep a copy, so that no rerun hides a finding. Thread-safe.
 */
public final class RoundFindingsStore {
  private static final String DIRECTORY_NAME = "round-findings";
  private static final String SUFFIX = ".json";

  private final Path directory;

  public RoundFindingsStore(Path parentDirectory) {
    directory = parentDirectory.resolve(DIRECTORY_NAME);
  }

  /**
   * Appends {@code findings} unless an equal version is stored, and returns the number of versions.
   */
  public synchronized int addVersion(RoundFindings findings) throws IOException {
    byte[] content = Json.toBytes(findings);
    String suffix = "-" + Sha256.computeHex(content) + SUFFIX;
    List<String> names = listNames();
    if (names.stream().anyMatch(name -> name.endsWith(suffix))) {
      return names.size();
    }
    if (names.isEmpty()) {
      Files.createDirectories(directory);
      DurableFiles.syncParent(directory);
    }
    DurableFiles.replace(
        directory.resolve(String.format(Locale.ROOT, "%06d%s", names.size(), suffix)), content);
    return names.size() + 1;
  }

  /** Returns the versions from {@code firstIndex} on, in the order of their addition. */
  public List<RoundFindings> listVersions(int firstIndex) throws IOException {
    List<RoundFindings> versions = new ArrayList<>();
    for (String name : listNames().stream().skip(firstIndex).toList()) {
      versions.add(
          Json.fromBytes(Files.readAllBytes(directory.resolve(name)), RoundFindings.class));
    }
    return versions;
  }

  public int countVersions() throws IOException {
    return listNames().size();
  }

  public synchronized void deleteVersions() throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
  }

  private synchronized List<String> listNames() throws IOException {
    return FileTransfer.listNames(directory).stream()
        .filter(name -> name.endsWith(SUFFIX))
        .toList();
  }
}
