package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.lossmeter.common.DurableFiles;
import org.slf4j.LoggerFactory;

/** Writes the files of a running attempt that no result depends on. */
final class AdvisoryFiles {
  private AdvisoryFiles() {}

  /**
   * Returns false after an I/O error, which must not end the attempt. Does not call fsync, because
   * that would delay the next poll on a busy disk.
   */
  static boolean tryReplace(Path file, byte[] content) {
    try {
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      DurableFiles.replaceWithoutSync(file, content);
      return true;
    } catch (IOException e) {
      LoggerFactory.getLogger(AdvisoryFiles.class).debug("Cannot write {}", file, e);
      return false;
    }
  }

  /** Makes {@code file} durable if it exists, once no poll can be delayed by that. */
  static void trySync(Path file) {
    try {
      DurableFiles.sync(file);
      DurableFiles.syncParent(file);
    } catch (IOException e) {
      LoggerFactory.getLogger(AdvisoryFiles.class).debug("Cannot sync {}", file, e);
    }
  }
}
