package org.lossmeter.settings;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.commons.io.FileUtils;

/**
 * Observes which of the files that an application names it writes, so that its digest omits them.
 * Each gets an empty marker file beside it. A change of the file after the marker's modification
 * time was made while no program ran, and makes the file an input again. Not thread-safe.
 */
public final class ProgramOutputs {
  /** Covers the writes until the marker's next renewal, which another trial's set-up may see. */
  private static final Duration LEASE = Duration.ofSeconds(5);

  /** Fewer changes under load may be an edit of the program's configuration. */
  private static final int MIN_CHANGE_COUNT = 3;

  private final List<ObservedFile> files = new ArrayList<>();

  /** A missing file has the size and the time 0. */
  private record Version(long size, long modifiedMillis) {
    static Version readVersion(Path path) {
      File file = path.toFile();
      return new Version(file.length(), file.lastModified());
    }
  }

  private static final class ObservedFile {
    final Path path;
    Version version;
    boolean output;
    int changeCount;

    ObservedFile(Path path) {
      this.path = path;
      version = Version.readVersion(path);
      output = isOutput(path);
    }
  }

  public ProgramOutputs(Collection<Path> paths) {
    paths.forEach(path -> files.add(new ObservedFile(path)));
  }

  /**
   * Marks each file that was created, or has changed repeatedly, and renews the markers.
   *
   * @param startingOrStopping whether the program has given no answer yet or is exiting, so that a
   *     single change counts too
   */
  public void pollFiles(boolean startingOrStopping) {
    for (ObservedFile file : files) {
      Version version = Version.readVersion(file.path);
      if (!version.equals(file.version)) {
        boolean created = file.changeCount == 0 && file.version.modifiedMillis() == 0;
        file.changeCount++;
        file.version = version;
        file.output |= created || startingOrStopping || file.changeCount >= MIN_CHANGE_COUNT;
      }
      if (file.output && Files.isRegularFile(file.path)) {
        renewMarker(file.path);
      }
    }
  }

  /**
   * Call it after the program's last exit. A file that it has not changed may have been marked for
   * an edit, so it is an input again.
   */
  public void unmarkUnchangedFiles() {
    for (ObservedFile file : files) {
      if (file.output && file.changeCount == 0) {
        FileUtils.deleteQuietly(resolveMarker(file.path).toFile());
      }
    }
  }

  static boolean isOutput(Path file) {
    long markerMillis = resolveMarker(file).toFile().lastModified();
    return markerMillis > 0 && file.toFile().lastModified() <= markerMillis;
  }

  private static void renewMarker(Path file) {
    Path marker = resolveMarker(file);
    try {
      Files.write(marker, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      Files.setLastModifiedTime(marker, FileTime.from(Instant.now().plus(LEASE)));
    } catch (IOException e) {
      // The file then counts as an input, which can only prevent pooling.
    }
  }

  private static Path resolveMarker(Path file) {
    return file.resolveSibling("." + file.getFileName() + ".lossmeter-output");
  }
}
