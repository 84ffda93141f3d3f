package org.lossmeter.adapters.mysql;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ConfigurationFiles;

/** Reads what SET PERSIST has stored, which MySQL applies after its option files. */
final class PersistedVariables {
  private static final String FILE_NAME = "mysqld-auto.cnf";

  private PersistedVariables() {}

  /** Looks in the data directory on this machine, and then beside the listed files. */
  static List<ServerOption> readOptions(
      ServerProgram server, ConfigurationFiles files, List<ServerOption> fileOptions) {
    Optional<Path> file =
        Stream.concat(
                ServerOption.findLast(fileOptions, "datadir").map(ServerOption::value).stream()
                    .map(directory -> Path.of(directory, FILE_NAME))
                    .filter(Path::isAbsolute),
                files.server().stream().map(name -> Path.of(name).resolveSibling(FILE_NAME)))
            .filter(Files::exists)
            .findFirst();
    String switchName = "persisted_globals_load";
    if (file.isEmpty()
        || !server
            .resolveVariables(ServerOption.findLast(fileOptions, switchName).stream().toList())
            .isEnabled(switchName)) {
      return List.of();
    }
    try {
      return streamOptions(Json.getMapper().readTree(file.get().toFile())).toList();
    } catch (IOException e) {
      // The cause may quote a secret.
      throw new UsageException(file.get() + " overrides the server files, but is no readable JSON");
    }
  }

  /** The sections differ by version. The server ignores an unknown variable, like a loose one. */
  private static Stream<ServerOption> streamOptions(JsonNode section) {
    return section
        .propertyStream()
        .filter(entry -> !entry.getKey().startsWith("mysql_sensitive_"))
        .flatMap(
            entry ->
                entry.getValue().has("Value")
                    ? Stream.of(
                        new ServerOption(
                            "loose_" + entry.getKey(),
                            entry.getValue().path("Value").asText(),
                            FILE_NAME))
                    : streamOptions(entry.getValue()))
        .filter(option -> option.name().matches("[\\w.]+"));
  }
}
