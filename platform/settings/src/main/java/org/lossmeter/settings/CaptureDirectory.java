package org.lossmeter.settings;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The temporary directory of this process's {@link CapturedFiles}. A killed process cannot delete
 * its own, so each holds a lock on it, and the others delete the directories without one.
 * Thread-safe.
 */
public final class CaptureDirectory {
  private static final Path PARENT = Path.of(System.getProperty("java.io.tmpdir"));
  private static final String PREFIX = "lossmeter-capture-";
  private static final String LOCK_FILE = "lock";

  /** The lock lasts while its channel is open. */
  private record LockedDirectory(Path path, FileChannel lockChannel) {}

  private static @Nullable LockedDirectory own;

  private CaptureDirectory() {}

  /** Returns a new, empty directory that a server's program can read as another user. */
  static synchronized Path createSubdirectory() throws IOException {
    if (own == null || !Files.exists(own.path())) {
      deleteAbandonedDirectories();
      deleteOwnDirectory();
      own = createLockedDirectory();
    }
    return allowReads(Files.createTempDirectory(own.path(), null));
  }

  /** The directory gets its prefix only once it is locked. */
  private static LockedDirectory createLockedDirectory() throws IOException {
    Path partial = allowReads(Files.createTempDirectory(PARENT, "lossmeter-partial-"));
    FileChannel channel =
        FileChannel.open(
            partial.resolve(LOCK_FILE), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    channel.lock();
    String suffix = partial.getFileName().toString().replaceAll("\\D", "");
    Path directory = Files.move(partial, PARENT.resolve(PREFIX + suffix));
    directory.toFile().deleteOnExit();
    directory.resolve(LOCK_FILE).toFile().deleteOnExit();
    return new LockedDirectory(directory, channel);
  }

  private static Path allowReads(Path directory) throws IOException {
    return Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  /** Call it before a halt, which skips the deletion at the exit. */
  public static synchronized void deleteOwnDirectory() {
    if (own != null) {
      try (FileChannel unused = own.lockChannel()) {
        deleteTree(own.path());
      } catch (IOException e) {
        // Without its lock, the next process deletes it.
      }
      own = null;
    }
  }

  /** Deletes the directories of this user's processes that have ended. */
  public static synchronized void deleteAbandonedDirectories() {
    try (DirectoryStream<Path> directories = Files.newDirectoryStream(PARENT, PREFIX + "*")) {
      for (Path directory : directories) {
        // Closing a second channel of the own lock file would release the lock.
        if (own == null || !directory.equals(own.path())) {
          deleteIfAbandoned(directory);
        }
      }
    } catch (IOException e) {
      // No process could have created a directory there.
    }
  }

  private static void deleteIfAbandoned(Path directory) {
    try {
      if (Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS)
          .equals(Files.getOwner(Path.of("/proc/self")))) {
        try (FileChannel channel =
            FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.WRITE)) {
          if (channel.tryLock() != null) {
            deleteTree(directory);
          }
        }
      }
    } catch (IOException | UncheckedIOException e) {
      // Another process is deleting it.
    }
  }

  private static void deleteTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      paths.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
    }
  }
}
