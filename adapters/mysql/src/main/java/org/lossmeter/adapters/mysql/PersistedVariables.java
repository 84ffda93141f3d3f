package org.lossmeter.adapters.mysql;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.ConfigurationFiles;

/** Reads what SET PERSIST has stored, which MySQL applies after its option files. */
final class PersistedVariables {
  private static final String FILE_NAME = "mysqld-auto.cnf";

  private PersistedVariables() {}

  static boolean isPersistedFile(String path) {
    return Path.of(path).endsWith(FILE_NAME);
  }

  /** Adds an entry to {@code changes} if the data directory's file is unreadable. */
  static List<ServerOption> readOptions(
      ServerProgram server,
      ConfigurationFiles files,
      List<ServerOption> fileOptions,
      List<SettingChange> changes) {
    Optional<Path> file = findCopy(files).or(() -> findInDataDirectory(server, fileOptions));
    String switchName = "persisted_globals_load";
    if (file.isEmpty()
        || !server
            .resolveVariables(ServerOption.findLast(fileOptions, switchName).stream().toList())
            .isEnabled(switchName)) {
      return List.of();
    }
    if (findCopy(files).isEmpty() && !Files.isReadable(file.get())) {
      changes.add(SettingChange.createUnread(FILE_NAME));
      return List.of();
    }
    try {
      return streamOptions(Json.getMapper().readTree(file.get().toFile())).toList();
    } catch (IOException e) {
      // The cause may quote a secret.
      throw new UsageException(
          "cannot read "
              + file.get()
              + " as JSON; list a copy as a server file of the configuration, or an empty file of that name if it sets nothing");
    }
  }

  /** An unlisted file may belong to one node only, so it must not make different nodes equal. */
  static void refuseHiddenDifferences(Map<ConfigurationFiles, ServerOptions> optionsByFiles) {
    Map<ServerOption, Optional<String>> overriddenLines = new HashMap<>();
    optionsByFiles.forEach(
        (files, options) -> {
          if (files.server().stream().anyMatch(PersistedVariables::isPersistedFile)) {
            return;
          }
          List<ServerOption> fileOptions =
              options.userOptions().stream()
                  .filter(option -> !isPersistedFile(option.origin()))
                  .toList();
          for (ServerOption option : options.userOptions()) {
            Optional<String> line =
                ServerOption.findLast(fileOptions, option.getVariableName())
                    .map(ServerOption::formatLine);
            if (isPersistedFile(option.origin())
                && !overriddenLines.computeIfAbsent(option, unused -> line).equals(line)) {
              throw new UsageException(
                  "%s overrides %s, in which the nodes' files differ; list each node's own copy as a server file of that node"
                      .formatted(FILE_NAME, option.getVariableName()));
            }
          }
        });
  }

  /** Nodes that have separate files or option groups are not stated to be equally durable. */
  static void refuseSharedDurabilityChanges(
      ServerProgram server, Map<ConfigurationFiles, ServerOptions> optionsByFiles) {
    Map<Path, List<ConfigurationFiles>> nodesByFile = new HashMap<>();
    optionsByFiles.forEach(
        (files, options) -> {
          if (options.userOptions().stream().anyMatch(option -> isPersistedFile(option.origin()))) {
            findCopy(files)
                .or(() -> findInDataDirectory(server, OptionFiles.readOptions(server, files)))
                .ifPresent(
                    file ->
                        nodesByFile
                            .computeIfAbsent(file.normalize(), unused -> new ArrayList<>())
                            .add(files));
          }
        });
    for (List<ConfigurationFiles> nodes : nodesByFile.values()) {
      if (nodes.stream().map(ConfigurationFiles::server).distinct().count() > 1
          || nodes.stream().map(ConfigurationFiles::groupSuffix).distinct().count() > 1) {
        nodes.stream()
            .filter(files -> files.server().stream().noneMatch(PersistedVariables::isPersistedFile))
            .forEach(
                files ->
                    refuseDurabilityChange(
                        server, Objects.requireNonNull(optionsByFiles.get(files)).userOptions()));
      }
    }
  }

  private static void refuseDurabilityChange(ServerProgram server, List<ServerOption> options) {
    ServerVariables persisted = server.resolveVariables(options);
    ServerVariables stated =
        server.resolveVariables(
            options.stream().filter(option -> !isPersistedFile(option.origin())).toList());
    for (ServerOption option : options) {
      String name = option.getVariableName();
      // read_only decides whether a former primary restarts writable.
      if ((ServerVariables.affectsDurability(name) || name.matches("(super_)?read_only"))
          && !persisted.getText(name).equals(stated.getText(name))) {
        throw new UsageException(
            "%s changes %s, but belongs to only one of the nodes that find it; list each node's own copy, or an empty file of that name, as a server file of that node"
                .formatted(FILE_NAME, name));
      }
    }
  }

  /** Returns the last listed file, or else the last one beside a listed file. */
  private static Optional<Path> findCopy(ConfigurationFiles files) {
    return Stream.concat(
            files.server().stream()
                .map(name -> Path.of(name).resolveSibling(FILE_NAME))
                .filter(Files::exists),
            files.server().stream().filter(PersistedVariables::isPersistedFile).map(Path::of))
        .reduce((earlier, later) -> later);
  }

  /** Also returns a file that may exist in a directory which this user cannot enter. */
  private static Optional<Path> findInDataDirectory(
      ServerProgram server, List<ServerOption> fileOptions) {
    return Optional.of(server.resolveDataDirectory(fileOptions).resolve(FILE_NAME))
        .filter(file -> !Files.notExists(file));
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
