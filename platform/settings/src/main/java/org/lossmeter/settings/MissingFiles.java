package org.lossmeter.settings;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Detects the creation of any of many files. A program's words name thousands, so a poll checks
 * them only if their directory has changed. Not thread-safe.
 */
final class MissingFiles {
  /** A second change within a timestamp's resolution leaves the directory's time unchanged. */
  private static final Duration TIMESTAMP_RESOLUTION = Duration.ofSeconds(2);

  private final Map<Path, Directory> directories = new HashMap<>();

  private static final class Directory {
    final Map<String, Path> pathsByName = new HashMap<>();
    long modifiedMillis;
    long listingDeadlineNanos;
    boolean unsettled;
  }

  void addPath(Path path) {
    directories
        .computeIfAbsent(
            Objects.requireNonNull(path.toAbsolutePath().getParent()), unused -> new Directory())
        .pathsByName
        .put(String.valueOf(path.getFileName()), path);
  }

  /** Returns each path only once. */
  List<Path> takeCreatedPaths() {
    List<Path> created = new ArrayList<>();
    directories.forEach(
        (path, directory) -> {
          long modifiedMillis = path.toFile().lastModified();
          long nowNanos = System.nanoTime();
          if (modifiedMillis != directory.modifiedMillis) {
            directory.modifiedMillis = modifiedMillis;
            directory.unsettled = true;
            directory.listingDeadlineNanos = nowNanos + TIMESTAMP_RESOLUTION.toNanos();
          }
          if (directory.unsettled) {
            directory.unsettled = nowNanos - directory.listingDeadlineNanos < 0;
            for (String name : Objects.requireNonNullElse(path.toFile().list(), new String[0])) {
              Optional.ofNullable(directory.pathsByName.remove(name)).ifPresent(created::add);
            }
          }
        });
    return created;
  }
}
