package org.lossmeter.adapters.mysql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.ConfigurationFiles;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/**
 * Finds captured nodes that would share a {@code server_id} after a restart. Such a replica
 * confirms the other node's writes, and discards them as its own.
 */
record ServerIds(TrialSettings settings, LocalConfiguration machine, ClusterCapture capture) {
  static final String NAME = "server_id";

  private static final String DEFAULT_ID = "1";

  List<MissingInput> listDuplicates(Function<String, ServerProgram> servers) {
    Map<String, List<String>> nodesById = new TreeMap<>();
    for (String node : listNodes()) {
      findRestartId(node, servers.apply(node))
          .ifPresent(id -> nodesById.computeIfAbsent(id, unused -> new ArrayList<>()).add(node));
    }
    return nodesById.entrySet().stream()
        .filter(entry -> entry.getValue().size() > 1)
        .map(
            entry ->
                new MissingInput(
                    "server",
                    "By the server files, %s have the server_id %s after a restart, so one discards another's writes."
                        .formatted(String.join(" and ", entry.getValue()), entry.getKey()),
                    "each node's current files in server, with an ID of its own"))
        .toList();
  }

  /** A file that several nodes list is a copy from one of them, so its ID may be another's. */
  private Optional<String> findRestartId(String node, ServerProgram server) {
    ClusterCapture.Origin origin =
        capture.nodes().get(listNodes().indexOf(node)).origins().get(NAME);
    ConfigurationFiles listed = machine.findListedFiles(settings, node);
    ConfigurationFiles files = machine.findFiles(settings, node);
    Optional<String> runningId =
        findId(
            server,
            files
                .withServer(List.of(files.findCapturedFile().orElseThrow()))
                .withGroupSuffix(null));
    if (origin == ClusterCapture.Origin.OVERRIDE || listed.server().isEmpty()) {
      return runningId;
    }
    ConfigurationFiles ownFiles = selectOwnFiles(node);
    if (origin == ClusterCapture.Origin.RUN_TIME || ownFiles.equals(listed)) {
      return findId(server, listed).or(() -> Optional.of(DEFAULT_ID));
    }
    return findId(server, ownFiles).or(() -> runningId);
  }

  /** One file can serve several nodes through a different group suffix for each. */
  private ConfigurationFiles selectOwnFiles(String node) {
    ConfigurationFiles listed = machine.findListedFiles(settings, node);
    List<String> ownFiles = new ArrayList<>(listed.server());
    listNodes().stream()
        .filter(other -> !other.equals(node))
        .map(other -> machine.findListedFiles(settings, other))
        .filter(other -> Objects.equals(other.groupSuffix(), listed.groupSuffix()))
        .forEach(other -> ownFiles.removeAll(other.server()));
    return ownFiles.equals(listed.server())
        ? listed
        : listed.withServer(ownFiles).withGroupSuffix("");
  }

  private static Optional<String> findId(ServerProgram server, ConfigurationFiles files) {
    return ServerOption.findLast(OptionFiles.readOptions(server, files), NAME)
        .map(ServerOption::value);
  }

  private List<String> listNodes() {
    return settings.describeTopology().listNames(Role.DATABASE);
  }
}
