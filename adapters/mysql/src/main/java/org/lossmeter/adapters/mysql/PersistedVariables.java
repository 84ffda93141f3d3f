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
    List<Path> candidates = listCandidates(server, files, fileOptions);
    if (files.capture() != null
        || (!hasListedFile(files) && candidates.stream().allMatch(Files::notExists))
        || !isLoaded(server, fileOptions)) {
      return List.of();
    }
    Path file = candidates.get(0);
    boolean isCopy = findCopy(files).equals(Optional.of(file));
    if (!isCopy && !Files.notExists(file) && !Files.isReadable(file)) {
      changes.add(SettingChange.createUnread(FILE_NAME));
      return List.of();
    }
    List<ServerOption> options = isCopy || Files.exists(file) ? parseFile(file) : List.of();
    candidates.stream()
        .skip(1)
        .filter(Files::isReadable)
        .flatMap(skipped -> parseFile(skipped).stream())
        .filter(option -> affectsDurability(option.getVariableName()) && !options.contains(option))
        .findFirst()
        .ifPresent(
            option -> {
              throw new UsageException(
                  "%s and %s differ in %s; list the one that your server reads as a server file"
                      .formatted(file, candidates.get(1), option.getVariableName()));
            });
    return options;
  }

  /** Returns whether the user's server may read a file of which a trial knows nothing. */
  static boolean isUnlocated(ServerProgram server, ConfigurationFiles files) {
    if (files.capture() != null || files.persistedSettingsStated() || findCopy(files).isPresent()) {
      return false;
    }
    List<ServerOption> fileOptions = OptionFiles.readOptions(server, files);
    Path ownFile = server.resolveDataDirectory(fileOptions).resolve(FILE_NAME);
    return Files.notExists(ownFile)
        && !mayBeInDataDirectory(ownFile)
        && isLoaded(server, fileOptions);
  }

  private static boolean isLoaded(ServerProgram server, List<ServerOption> fileOptions) {
    String switchName = "persisted_globals_load";
    return server
        .resolveVariables(ServerOption.findLast(fileOptions, switchName).stream().toList())
        .isEnabled(switchName);
  }

  private static List<ServerOption> parseFile(Path file) {
    try {
      return streamOptions(Json.getMapper().readTree(file.toFile())).toList();
    } catch (IOException e) {
      // The cause may quote a secret.
      throw new UsageException(
          "cannot read "
              + file
              + " as JSON; list a copy as a server file of the configuration, or an empty file of that name if it sets nothing");
    }
  }

  /** An unlisted file may belong to one node only, so it must not make different nodes equal. */
  static void refuseHiddenDifferences(Map<ConfigurationFiles, ServerOptions> optionsByFiles) {
    Map<ServerOption, Optional<String>> overriddenLines = new HashMap<>();
    optionsByFiles.forEach(
        (files, options) -> {
          if (hasListedFile(files)) {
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
            Path file =
                listCandidates(server, files, OptionFiles.readOptions(server, files)).get(0);
            nodesByFile.computeIfAbsent(file.normalize(), unused -> new ArrayList<>()).add(files);
          }
        });
    for (List<ConfigurationFiles> nodes : nodesByFile.values()) {
      if (nodes.stream().map(ConfigurationFiles::server).distinct().count() > 1
          || nodes.stream().map(ConfigurationFiles::groupSuffix).distinct().count() > 1) {
        nodes.stream()
            .filter(files -> !hasListedFile(files))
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
      if (affectsDurability(name) && !persisted.getText(name).equals(stated.getText(name))) {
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

  /**
   * Returns the paths that may be the server's file, starting with the one that runs. A copy
   * replaces the data directory's file, but one in a former data directory is no copy.
   */
  private static List<Path> listCandidates(
      ServerProgram server, ConfigurationFiles files, List<ServerOption> fileOptions) {
    Optional<Path> copy = findCopy(files);
    if (copy.isPresent()
        && (hasListedFile(files) || ServerOption.findLast(fileOptions, "datadir").isEmpty())) {
      return List.of(copy.get());
    }
    Path ownFile = server.resolveDataDirectory(fileOptions).resolve(FILE_NAME);
    if (copy.isEmpty()) {
      return List.of(ownFile);
    }
    return mayBeInDataDirectory(copy.get()) && mayBeInDataDirectory(ownFile)
        ? List.of(ownFile, copy.get())
        : List.of(copy.get(), ownFile);
  }

  private static boolean mayBeInDataDirectory(Path file) {
    return !Files.notExists(file.resolveSibling("mysql.ibd"));
  }

  private static boolean hasListedFile(ConfigurationFiles files) {
    return files.server().stream().anyMatch(PersistedVariables::isPersistedFile);
  }

  private static boolean affectsDurability(String name) {
    // read_only decides whether a former primary restarts writable.
    return ServerVariables.affectsDurability(name) || name.matches("(super_)?read_only");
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
