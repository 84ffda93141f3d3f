package org.lossmeter.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;

/** Locates the current user's home directory. */
public final class HomeDirectory {
  private HomeDirectory() {}

  /**
   * Returns {@code user.home}. Java 17 sets that to the relative path {@code ?} for a UID without a
   * passwd entry, in which case a writable {@code $HOME}, or else a private directory under {@code
   * $TMPDIR} or {@code /var/tmp}, replaces it.
   */
  public static Path findPath() {
    Path property = Path.of(System.getProperty("user.home"));
    if (property.isAbsolute()) {
      return property;
    }
    Path variable = Path.of(System.getenv().getOrDefault("HOME", ""));
    return variable.isAbsolute() && Files.isWritable(variable)
        ? variable
        : createPrivateDirectory().orElse(property);
  }

  /**
   * The path is predictable, so an existing entry must be a directory that only this UID can open.
   */
  private static Optional<Path> createPrivateDirectory() {
    Path variable = Path.of(System.getenv().getOrDefault("TMPDIR", ""));
    Set<PosixFilePermission> permissions = PosixFilePermissions.fromString("rwx------");
    try {
      Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
      Path directory =
          (variable.isAbsolute() ? variable : Path.of("/var/tmp")).resolve("lossmeter-" + userId);
      Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(permissions));
      boolean isPrivate =
          Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS).equals(userId)
              && Files.getPosixFilePermissions(directory, LinkOption.NOFOLLOW_LINKS)
                  .equals(permissions);
      return isPrivate ? Optional.of(directory) : Optional.empty();
    } catch (IOException unwritable) {
      return Optional.empty();
    }
  }
}
