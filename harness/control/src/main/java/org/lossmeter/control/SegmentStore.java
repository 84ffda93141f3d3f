package org.lossmeter.control;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingArchive;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentIndex;
import org.lossmeter.recording.history.SegmentSource;

/**
 * An attempt's history segments, each in a durable file that never changes. Each agent and the
 * coordinator keep a copy, so that no rerun hides a finding. Thread-safe.
 */
public final class SegmentStore implements SegmentSource {
  public static final String DIRECTORY_NAME = "segments";

  private final Path directory;
  private volatile SegmentIndex index;

  /** Opens the store in {@code attemptDirectory}. Only this instance may add to it. */
  public SegmentStore(Path attemptDirectory) throws IOException {
    directory = attemptDirectory.resolve(DIRECTORY_NAME);
    index =
        new SegmentIndex(
            FileTransfer.listNames(directory).stream()
                .flatMap(name -> SegmentId.parseFileName(name).stream())
                .toList());
  }

  @Override
  public SegmentIndex getIndex() {
    return index;
  }

  @Override
  public Recording loadSegment(SegmentId id) {
    return Uncheck.get(() -> RecordingArchive.read(directory.resolve(id.formatFileName())));
  }

  /** Writes a part of a segment's archive, and adds the segment after a short part. */
  public synchronized void storeChunk(SegmentId id, long offset, byte[] chunk) throws IOException {
    if (!index.isNeeded(id)) {
      return;
    }
    Path partial = createDirectory().resolve(id.formatFileName() + ".partial");
    try (RandomAccessFile file = new RandomAccessFile(partial.toFile(), "rw")) {
      file.seek(offset);
      file.write(chunk);
    }
    if (chunk.length < FileTransfer.CHUNK_BYTES) {
      addFile(id, partial);
    }
  }

  /**
   * Moves the archive {@code file}, which must be on the same file system, into the store.
   *
   * @throws org.lossmeter.recording.DamagedRecordingException if it fails its checksums
   */
  public synchronized void addFile(SegmentId id, Path file) throws IOException {
    RecordingArchive.verify(file);
    DurableFiles.sync(file);
    Files.move(
        file, createDirectory().resolve(id.formatFileName()), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(directory);
    index = index.withId(id);
  }

  public synchronized void deleteFiles() throws IOException {
    FileUtils.deleteDirectory(directory.toFile());
  }

  private Path createDirectory() throws IOException {
    if (!Files.exists(directory)) {
      Files.createDirectories(directory);
      DurableFiles.syncParent(directory);
    }
    return directory;
  }
}
