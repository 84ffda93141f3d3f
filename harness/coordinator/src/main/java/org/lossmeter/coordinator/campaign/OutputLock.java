package org.lossmeter.coordinator.campaign;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.UsageException;

/** Exclusive use of an output directory. The kernel releases it when the process dies. */
public final class OutputLock implements Closeable {
  public static final String FILE_NAME = ".lock";

  /** The root of an empty ext4 file system has this directory. */
  public static final String LOST_AND_FOUND_NAME = "lost+found";

  private static final Set<String> REMAINS_OF_FAILED_START =
      Set.of(FILE_NAME, CampaignIdentity.FILE_NAME + DurableFiles.TEMPORARY_SUFFIX);
  private static final long OWNER_OFFSET = 0;

  /** Observers probe a second byte, so that they never make {@link #acquire} fail. */
  private static final long PROBE_OFFSET = 1;

  private final FileChannel channel;
  private final Path directory;
  private final boolean directoryCreated;

  private OutputLock(FileChannel channel, Path directory, boolean directoryCreated) {
    this.channel = channel;
    this.directory = directory;
    this.directoryCreated = directoryCreated;
  }

  /**
   * Creates {@code directory} if necessary and locks it.
   *
   * @throws UsageException if it is not writable or another process holds the lock
   */
  public static OutputLock acquire(Path directory) throws IOException {
    FileChannel channel;
    boolean directoryCreated = !Files.isDirectory(directory);
    try {
      if (directoryCreated) {
        createDurably(directory.toAbsolutePath());
      }
      channel = FileChannel.open(directory.resolve(FILE_NAME), CREATE, WRITE);
    } catch (FileSystemException e) {
      throw new UsageException(
          "cannot write to output directory %s (%s: %s)"
              .formatted(directory, e.getClass().getSimpleName(), e.getMessage()),
          e);
    }
    // The previous holder may have deleted the file after it was opened here.
    if (channel.tryLock(OWNER_OFFSET, 1, /* shared= */ false) == null
        || !Files.exists(directory.resolve(FILE_NAME))) {
      channel.close();
      throw createLockedException(directory);
    }
    channel.lock(PROBE_OFFSET, 1, /* shared= */ false);
    return new OutputLock(channel, directory, directoryCreated);
  }

  /** Must not be called by the lock's holder: closing any channel releases a POSIX lock. */
  public static boolean isLocked(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return channel.tryLock(PROBE_OFFSET, 1, /* shared= */ true) == null;
    }
  }

  public static void requireUnlocked(Path directory) throws IOException {
    if (isLocked(directory)) {
      throw createLockedException(directory);
    }
  }

  /**
   * Refuses a {@code directory} that holds anything but what a failed start leaves.
   *
   * @param advice what the user can do instead
   */
  public static void requireEmpty(Path directory, String advice) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      throw new UsageException("--output " + directory + " is not a directory");
    }
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries
          .map(entry -> entry.getFileName().toString())
          .anyMatch(
              name ->
                  !name.equals(LOST_AND_FOUND_NAME) && !REMAINS_OF_FAILED_START.contains(name))) {
        throw new UsageException("output directory " + directory + " is not empty; " + advice);
      }
    }
  }

  /** Deletes a directory that {@link #acquire} created if it holds only the lock file. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (directoryCreated && Arrays.equals(directory.toFile().list(), new String[] {FILE_NAME})) {
        Files.delete(directory.resolve(FILE_NAME));
        Files.delete(directory.toRealPath());
      }
    }
  }

  private static UsageException createLockedException(Path directory) {
    return new UsageException(
        "output directory " + directory + " is locked by another running lossmeter process");
  }

  /** A power cut must not remove the entry of a directory whose files are durable. */
  private static void createDurably(Path directory) throws IOException {
    Path parent = Objects.requireNonNull(directory.getParent());
    if (!Files.isDirectory(parent)) {
      createDurably(parent);
    }
    Files.createDirectories(directory);
    if (Files.isReadable(parent)) {
      DurableFiles.sync(parent);
    }
  }
}
