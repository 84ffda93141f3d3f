package org.lossmeter.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;

/**
 * A database cluster that lossmeter did not start.
 *
 * @param nodes the addresses of {@code database-1}, {@code database-2} and so on
 * @param passwordFile the absolute path of a file that holds the password of {@code user}
 */
public record AttachedCluster(
    List<Endpoint> nodes, @Nullable String user, @Nullable String passwordFile) {
  /** Returns the first line of {@code passwordFile}, or the empty string without that file. */
  public String readPassword() {
    try {
      return passwordFile == null
          ? ""
          : Files.readString(Path.of(passwordFile)).lines().findFirst().orElse("");
    } catch (IOException e) {
      throw new UsageException("cannot read password_file " + passwordFile + ": " + e, e);
    }
  }
}
