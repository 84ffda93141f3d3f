package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.SettingChange;

/**
 * How an attempt's servers replicated, and where they differed from the user's configuration.
 *
 * @param settingChanges the distinct changes of all nodes
 * @param configurationLines the user's options that ran, each with its nodes unless it ran on all
 */
public record ObservedSetup(
    ReplicationObservation replication,
    List<SettingChange> settingChanges,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> configurationLines) {
  /** Returns null if no server has an observed replication. */
  public static @Nullable ObservedSetup of(List<ServerObservation> servers) {
    List<SettingChange> changes =
        servers.stream()
            .flatMap(server -> Stream.ofNullable(server.configuration()))
            .flatMap(configuration -> configuration.changes().stream())
            .distinct()
            .toList();
    return servers.stream()
        .flatMap(server -> Stream.ofNullable(server.replication()))
        .findFirst()
        .map(replication -> new ObservedSetup(replication, changes, mergeLines(servers)))
        .orElse(null);
  }

  private static List<String> mergeLines(List<ServerObservation> servers) {
    Map<String, Set<String>> nodesByLine = new LinkedHashMap<>();
    for (ServerObservation server : servers) {
      if (server.configuration() != null) {
        server
            .configuration()
            .lines()
            .forEach(
                line ->
                    nodesByLine
                        .computeIfAbsent(line, absent -> new TreeSet<>())
                        .add(server.node()));
      }
    }
    long nodeCount = servers.stream().map(ServerObservation::node).distinct().count();
    return nodesByLine.entrySet().stream()
        .map(
            entry ->
                entry.getKey()
                    + (entry.getValue().size() == nodeCount
                        ? ""
                        : " (on " + String.join(", ", entry.getValue()) + ")"))
        .toList();
  }
}
