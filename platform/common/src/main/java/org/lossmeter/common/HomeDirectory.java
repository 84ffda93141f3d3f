package org.lossmeter.common;

import java.nio.file.Files;
import java.nio.file.Path;

/** Locates the current user's home directory. */
public final class HomeDirectory {
  private HomeDirectory() {}

  /**
   * Returns {@code user.home}. Java 17 sets that to the relative path {@code ?} for a UID without a
   * passwd entry, in which case a writable {@code $HOME} replaces it.
   */
  public static Path findPath() {
    Path property = Path.of(System.getProperty("user.home"));
    if (property.isAbsolute()) {
      return property;
    }
    Path variable = Path.of(System.getenv().getOrDefault("HOME", ""));
    return variable.isAbsolute() && Files.isWritable(variable) ? variable : property;
  }
}
