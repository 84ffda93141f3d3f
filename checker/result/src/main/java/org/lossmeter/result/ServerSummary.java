package org.lossmeter.result;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * What a cluster's servers reported about themselves. It names no node, because the roles of an
 * attached cluster move from one trial to the next.
 *
 * @param versions the distinct versions, sorted
 * @param settings each setting's distinct values, sorted
 */
public record ServerSummary(List<String> versions, Map<String, List<String>> settings) {
  /** The value that an adapter reports for a setting that it cannot read. */
  private static final String UNKNOWN_VALUE = "unknown";

  public List<String> listUnknownSettings() {
    return settings.entrySet().stream()
        .filter(setting -> setting.getValue().contains(UNKNOWN_VALUE))
        .map(Map.Entry::getKey)
        .toList();
  }

  static ServerSummary of(List<ServerObservation> servers) {
    Map<String, List<String>> settings = new TreeMap<>();
    for (ServerObservation server : servers) {
      server
          .settings()
          .forEach(
              (name, value) ->
                  settings.computeIfAbsent(name, absent -> new ArrayList<>()).add(value));
    }
    settings.replaceAll((name, values) -> values.stream().distinct().sorted().toList());
    return new ServerSummary(
        servers.stream().map(ServerObservation::version).distinct().sorted().toList(), settings);
  }
}
