package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;

/**
 * The files that one of the user's servers reads, in order.
 *
 * @param altered the files of ALTER SYSTEM, which a server reads after all others
 */
record ServerFiles(List<String> base, List<String> altered) {
  private static final String ALTERED_FILE = "postgresql.auto.conf";

  /** Adds the files that a server reads besides the {@code listed} ones. */
  static ServerFiles findFiles(List<String> listed, @Nullable PatroniFile patroni) {
    List<String> base = new ArrayList<>();
    List<String> altered = new ArrayList<>();
    for (String file : listed) {
      (Path.of(file).endsWith(ALTERED_FILE) ? altered : base).add(file);
      Path sibling = Path.of(file).resolveSibling(ALTERED_FILE);
      if (Path.of(file).endsWith(PostgresqlSetup.CONFIGURATION_FILE) && Files.exists(sibling)) {
        altered.add(sibling.toString());
      }
    }
    if (base.isEmpty() && patroni != null) {
      findBaseFile(patroni).ifPresent(base::add);
    }
    return new ServerFiles(base, altered);
  }

  /**
   * Adds the file of ALTER SYSTEM in {@code directory}, if it is on this machine and no copy is
   * given.
   */
  ServerFiles addDataDirectory(String directory) {
    return altered.isEmpty()
        ? new ServerFiles(base, findInDirectory(directory, ALTERED_FILE).stream().toList())
        : this;
  }

  private static Optional<String> findBaseFile(PatroniFile patroni) {
    String file = patroni.baseFile();
    if (file == null) {
      JsonNode section = patroni.content().path("postgresql");
      return findInDirectory(
          section.path("config_dir").asText(section.path("data_dir").asText("")),
          "postgresql.base.conf");
    }
    if (!Path.of(file).isAbsolute() || !Files.exists(Path.of(file))) {
      throw new UsageException(
          patroni.getLocation("/postgresql/custom_conf")
              + ": cannot read custom_conf; list a copy as a server file of the configuration");
    }
    return Optional.of(file);
  }

  private static Optional<String> findInDirectory(String directory, String name) {
    Path file = Path.of(directory, name);
    if (!file.isAbsolute() || Files.isRegularFile(Path.of(directory)) || Files.notExists(file)) {
      return Optional.empty();
    }
    if (!Files.isReadable(file)) {
      throw new UsageException(
          "cannot read the "
              + name
              + " in the server's directory; list a copy as a server file of the configuration, or an empty file of that name if it sets nothing");
    }
    return Optional.of(file.toString());
  }
}
