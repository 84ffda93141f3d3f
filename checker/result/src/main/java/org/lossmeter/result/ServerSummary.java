package org.lossmeter.result;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * What a cluster's servers reported about themselves. It names no node of an attached cluster,
 * because its roles move from one trial to the next.
 *
 * @param versions the distinct versions, sorted
 * @param settings each setting's distinct values, sorted
 * @param distributions how many nodes have each value of a version or setting that differs between
 *     them; null if none differs
 */
public record ServerSummary(
    List<String> versions,
    Map<String, List<String>> settings,
    @Nullable Map<String, String> distributions) {
  /** The value that an adapter reports for a setting that it cannot read. */
  private static final String UNKNOWN_VALUE = "unknown";

  /** Describes a cluster of identical nodes. */
  public ServerSummary(List<String> versions, Map<String, List<String>> settings) {
    this(versions, settings, null);
  }

  public List<String> listUnknownSettings() {
    return settings.entrySet().stream()
        .filter(setting -> setting.getValue().contains(UNKNOWN_VALUE))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether no value that both summaries know shows a difference. */
  public boolean mayMatch(ServerSummary other) {
    return mayMatch(versions, other.versions)
        && settings.entrySet().stream()
            .allMatch(
                setting -> mayMatch(setting.getValue(), other.settings.get(setting.getKey())));
  }

  private static boolean mayMatch(List<String> values, @Nullable List<String> otherValues) {
    return otherValues == null
        || values.equals(otherValues)
        || values.contains(UNKNOWN_VALUE)
        || otherValues.contains(UNKNOWN_VALUE);
  }

  public static ServerSummary of(List<ServerObservation> servers) {
    Map<String, Map<String, String>> valuesByName = new TreeMap<>();
    Map<String, String> versionByNode = new TreeMap<>();
    for (ServerObservation server : servers) {
      versionByNode.put(server.node(), server.version());
      server
          .listSettingsBeforeFault()
          .forEach(
              (name, value) ->
                  valuesByName
                      .computeIfAbsent(name, absent -> new TreeMap<>())
                      .put(server.node(), value));
    }
    Map<String, List<String>> settings = new TreeMap<>();
    valuesByName.forEach(
        (name, valueByNode) -> settings.put(name, listDistinctValues(valueByNode)));
    valuesByName.put("version", versionByNode);
    Map<String, String> distributions = new TreeMap<>();
    valuesByName.forEach(
        (name, valueByNode) -> {
          if (listDistinctValues(valueByNode).size() > 1 || valueByNode.size() < servers.size()) {
            distributions.put(name, describeDistribution(name, valueByNode));
          }
        });
    return new ServerSummary(
        listDistinctValues(versionByNode),
        settings,
        distributions.isEmpty() ? null : distributions);
  }

  private static List<String> listDistinctValues(Map<String, String> valueByNode) {
    return valueByNode.values().stream().distinct().sorted().toList();
  }

  /**
   * Only started servers have a digest, and each of them has the same first role in every trial.
   */
  private static String describeDistribution(String name, Map<String, String> valueByNode) {
    Stream<String> parts =
        name.equals(ConfigurationObservation.DIGEST_SETTING)
            ? valueByNode.entrySet().stream()
                .map(entry -> entry.getValue() + " on " + entry.getKey())
            : listDistinctValues(valueByNode).stream()
                .map(value -> value + " on " + Collections.frequency(valueByNode.values(), value));
    return parts.collect(Collectors.joining(", "));
  }
}
