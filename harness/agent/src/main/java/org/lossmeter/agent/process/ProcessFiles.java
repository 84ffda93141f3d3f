package org.lossmeter.agent.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.process.Commands;

/** A process's two directories. Faults reach {@code dataDirectory} only. */
public record ProcessFiles(Path dataDirectory, Path runtimeDirectory) {
  /** The holes in less data than this are not worth starting a process. */
  private static final long MIN_SPARSE_BYTES = 16L << 20;

  /**
   * Durably writes JSON that contains an attempt's token, in a directory that is closed to other
   * users.
   */
  public static void writeSecret(Path file, Object content) throws IOException {
    Path directory = Objects.requireNonNull(file.getParent());
    if (!Files.exists(directory)) {
      DurableFiles.syncParent(
          Files.createDirectory(
              directory,
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"))));
    }
    DurableFiles.replace(file, Json.toBytes(content));
  }

  /** Holds the configuration of the latest incarnation, and so its number. */
  Path getConfigurationFile() {
    return runtimeDirectory.resolve("private").resolve("configuration.json");
  }

  /** Creates both directories so that they survive a power loss. */
  void createDirectories() throws IOException {
    for (Path directory : List.of(dataDirectory, runtimeDirectory)) {
      DurableFiles.syncParent(Files.createDirectories(directory));
      DurableFiles.syncParent(Objects.requireNonNull(directory.getParent()));
    }
  }

  public Path getLogFile() {
    return runtimeDirectory.resolve("output.log");
  }

  public Path getSnapshotDirectory() {
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + ".snapshot");
  }

  public long measureData() {
    return measureFile(dataDirectory.toFile());
  }

  /** Returns the bytes in {@code file} or below it, without the holes of sparse files. */
  public static long measureFile(File file) {
    long apparentBytes = sumFileLengths(file);
    return apparentBytes < MIN_SPARSE_BYTES
        ? apparentBytes
        : Math.min(apparentBytes, measureAllocatedBytes(file).orElse(apparentBytes));
  }

  /** Unlike a file tree walk, this tolerates files that the process deletes meanwhile. */
  private static long sumFileLengths(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ProcessFiles::sumFileLengths).sum();
  }

  /** Java has no API for a file's block count. Returns empty if {@code du} fails. */
  private static OptionalLong measureAllocatedBytes(File file) {
    try {
      String output =
          Commands.runProcess(new ProcessBuilder("du", "-sk", file.getAbsolutePath()), "du");
      return OptionalLong.of(Long.parseLong(output.split("\\s", 2)[0]) << 10);
    } catch (IOException | NumberFormatException e) {
      return OptionalLong.empty();
    }
  }
}
