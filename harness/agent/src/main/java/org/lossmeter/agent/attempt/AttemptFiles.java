package org.lossmeter.agent.attempt;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.agent.process.ProcessFiles;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.control.FileArea;
import org.lossmeter.control.FileTransfer;
import org.lossmeter.control.FinalRows;
import org.lossmeter.control.KeptData;
import org.lossmeter.control.SegmentStore;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.storage.PowerSupply;
import org.slf4j.LoggerFactory;

/**
 * One attempt's directory on an agent. Every name from the network is confined to it. Thread-safe.
 */
public final class AttemptFiles {
  /**
   * The files of a runtime directory that are meant for people. The others hold tokens or shared
   * memory.
   */
  private static final String LOG_PATTERN = "[^/]+/[^/]+\\.(log|jsonl|csv)";

  /** That of the logs to which users' programs write. */
  private static final String OUTPUT_EXTENSION = ".log";

  private static final int MAX_QUOTED_BYTES = 400;

  private final Path directory;
  private final SegmentStore segments;
  private volatile @Nullable String committedDigest;
  private volatile PasswordMask passwordMask = new PasswordMask(List.of());

  public AttemptFiles(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    DurableFiles.syncParent(directory);
    segments = new SegmentStore(directory);
    Path checksumsFile = resolveArea(FileArea.RECORDING).resolve(FileTransfer.CHECKSUMS_FILE);
    if (Files.exists(checksumsFile)) {
      // Damaged bytes give another digest, which the reader of the recording reports.
      committedDigest =
          RecordingWriter.computeDigest(
              new String(Files.readAllBytes(checksumsFile), StandardCharsets.UTF_8));
    }
  }

  public SegmentStore getSegments() {
    return segments;
  }

  ProcessFiles getProcessFiles(String process) {
    return new ProcessFiles(
        getDataDirectory().resolve(process), resolveArea(FileArea.LOGS).resolve(process));
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  void retainData(Set<String> processes) throws IOException {
    for (String name :
        Objects.requireNonNullElse(getDataDirectory().toFile().list(), new String[0])) {
      if (!processes.contains(name)) {
        DirectoryDeletion.deleteDirectory(getDataDirectory().resolve(name));
      }
    }
  }

  /** Sets the passwords that no log may reveal. */
  void setPasswords(List<String> passwords) {
    passwordMask = new PasswordMask(passwords);
  }

  /** Deletes the password files of the ended processes, and masks the passwords in their logs. */
  void removePasswords() {
    for (File process : listChildren(resolveArea(FileArea.LOGS).toFile())) {
      for (File file : listChildren(process)) {
        try {
          if (file.getName().endsWith(".password")) {
            Files.deleteIfExists(file.toPath());
          } else if (file.getName().endsWith(OUTPUT_EXTENSION)
              && Files.isRegularFile(file.toPath(), LinkOption.NOFOLLOW_LINKS)) {
            passwordMask.maskFile(file.toPath());
          }
        } catch (IOException e) {
          LoggerFactory.getLogger(AttemptFiles.class)
              .warn("Cannot remove the passwords from {}", file, e);
        }
      }
    }
  }

  /** Returns a phrase with the masked end of what {@code log} has from {@code minOffset} on. */
  String quoteLogEnd(Path log, long minOffset) {
    long offset = Math.max(minOffset, log.toFile().length() - MAX_QUOTED_BYTES);
    try {
      String text =
          new String(passwordMask.readRange(log, offset, MAX_QUOTED_BYTES), StandardCharsets.UTF_8);
      return text.isBlank() ? "" : " (its output ends with: " + text.strip() + ")";
    } catch (IOException e) {
      return "";
    }
  }

  private static File[] listChildren(File parent) {
    return Objects.requireNonNullElse(parent.listFiles(), new File[0]);
  }

  /** Returns the bytes in each process's data directory. */
  Map<String, Long> measureProcessData() {
    return Stream.of(
            Objects.requireNonNullElse(getDataDirectory().toFile().listFiles(), new File[0]))
        .filter(file -> !file.toPath().equals(resolveArea(FileArea.ROWS)))
        .filter(file -> !file.getName().equals(PowerSupply.DIRECTORY_NAME))
        .collect(Collectors.toMap(File::getName, ProcessFiles::measureFile));
  }

  /** The directory's modification time starts the attempt's age. It needs no free disk space. */
  void recordEndTime() {
    if (!directory.toFile().setLastModified(System.currentTimeMillis())) {
      LoggerFactory.getLogger(AttemptFiles.class)
          .warn("Cannot set the modification time of {}", directory);
    }
  }

  KeptData measureFiles(String attemptId, Map<String, String> labels) {
    long dataBytes = ProcessFiles.measureFile(getDataDirectory().toFile());
    return new KeptData(
        attemptId,
        labels,
        Duration.ofMillis(
            Math.max(0, System.currentTimeMillis() - directory.toFile().lastModified())),
        dataBytes,
        ProcessFiles.measureFile(directory.toFile()) - dataBytes);
  }

  Path getStateFile() {
    return directory.resolve("private").resolve("attempt.json");
  }

  @Nullable String getCommittedDigest() {
    return committedDigest;
  }

  public List<String> listArea(FileArea area) throws IOException {
    return FileTransfer.listNames(resolveArea(area)).stream()
        .filter(name -> isExported(area, name))
        .toList();
  }

  public byte[] readChunk(FileArea area, String name, long offset) throws IOException {
    if (!isExported(area, name)) {
      throw new IOException("\"" + name + "\" is not a log file");
    }
    if (area == FileArea.LOGS && name.endsWith(OUTPUT_EXTENSION)) {
      return passwordMask.readRange(
          FileTransfer.resolveInside(resolveArea(area), name), offset, FileTransfer.CHUNK_BYTES);
    }
    try (InputStream input =
        Files.newInputStream(FileTransfer.resolveInside(resolveArea(area), name))) {
      input.skipNBytes(offset);
      return input.readNBytes(FileTransfer.CHUNK_BYTES);
    }
  }

  /** Writes {@code rows} to a new file of {@link FileArea#ROWS} and returns its name. */
  public String storeRows(FinalRows rows) throws IOException {
    Path file =
        Files.createTempFile(Files.createDirectories(resolveArea(FileArea.ROWS)), "read", ".rows");
    rows.writeFile(file);
    return file.getFileName().toString();
  }

  public void stageChunk(String digest, String name, long offset, byte[] chunk) throws IOException {
    Path staged = Files.createDirectories(resolveStaged(digest));
    try (RandomAccessFile file =
        new RandomAccessFile(FileTransfer.resolveInside(staged, name).toFile(), "rws")) {
      file.seek(offset);
      file.write(chunk);
    }
    DurableFiles.sync(staged);
    DurableFiles.sync(directory);
  }

  synchronized void commitRecording(String checksums) throws IOException {
    String digest = RecordingWriter.computeDigest(checksums);
    if (committedDigest == null) {
      RecordingWriter.commit(resolveStaged(digest), checksums);
      Files.move(resolveStaged(digest), resolveArea(FileArea.RECORDING));
      DurableFiles.sync(directory);
      committedDigest = digest;
    } else if (!digest.equals(committedDigest)) {
      throw new IOException(
          "recording " + digest + " is refused, because " + committedDigest + " is committed");
    }
  }

  private static boolean isExported(FileArea area, String name) {
    return area != FileArea.LOGS || name.matches(LOG_PATTERN);
  }

  private Path resolveStaged(String digest) throws IOException {
    if (!digest.matches("[0-9a-f]{64}")) {
      throw new IOException("digest \"" + digest + "\" is not 64 hexadecimal digits");
    }
    return directory.resolve("staged-" + digest);
  }

  private Path resolveArea(FileArea area) {
    return switch (area) {
      case LOGS -> directory.resolve("runtime");
      case RECORDING -> directory.resolve("recording");
      case SEGMENTS -> directory.resolve(SegmentStore.DIRECTORY_NAME);
      case ROWS -> getDataDirectory().resolve("rows");
    };
  }
}
