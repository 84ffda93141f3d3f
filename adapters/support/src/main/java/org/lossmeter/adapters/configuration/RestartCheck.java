package org.lossmeter.adapters.configuration;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture.Origin;

/**
 * Finds the captured replication settings of one node that may not survive a restart. A trial
 * restarts its servers on the captured values, whereas the user's servers restart on their files.
 *
 * @param node the node's name in the trial
 * @param address the captured server's address
 * @param origins by setting name; a setting without an entry is at its default
 * @param overriddenNames the names in {@code database.settings}, which replace both values
 */
public record RestartCheck(
    String node, String address, Map<String, Origin> origins, Set<String> overriddenNames) {
  /** Applies if the configuration lists no server file for the node. */
  public Optional<MissingInput> checkOrigins() {
    List<String> names =
        origins.entrySet().stream()
            .filter(entry -> entry.getValue() == Origin.RUN_TIME)
            .map(Map.Entry::getKey)
            .filter(name -> !overriddenNames.contains(name))
            .sorted()
            .toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new MissingInput(
                "server",
                "The capture does not show whether a restart of %s (%s) keeps %s."
                    .formatted(node, address, formatNames(names)),
                "that node's files in server, beside the capture"));
  }

  /**
   * Compares the captured values with those of the node's files.
   *
   * @param fileNames the replication settings that the files set
   * @param capturedValues by name, in the notation of {@code fileValues}; may lack a default
   * @param fileValues what a server makes of the files alone; may lack a default
   */
  public Optional<MissingInput> compareFiles(
      Set<String> fileNames, Map<String, String> capturedValues, Map<String, String> fileValues) {
    Set<String> names = new TreeSet<>(fileNames);
    names.addAll(origins.keySet());
    names.removeAll(overriddenNames);
    List<String> changes = new ArrayList<>();
    for (String name : names) {
      String capturedValue = formatValue(capturedValues, name);
      String fileValue = formatValue(fileValues, name);
      if (origins.get(name) != Origin.OVERRIDE && !capturedValue.equals(fileValue)) {
        changes.add("%s from %s to %s".formatted(name, capturedValue, fileValue));
      }
    }
    return changes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new MissingInput(
                "server",
                "By the server files, a restart of %s (%s) changes %s."
                    .formatted(node, address, String.join(", ", changes)),
                "that node's current files in server, with the values that it runs"));
  }

  private static String formatValue(Map<String, String> values, String name) {
    return values.containsKey(name) ? "\"" + values.get(name) + "\"" : "its default";
  }

  private static String formatNames(List<String> names) {
    int shownCount = 5;
    return names.size() <= shownCount
        ? String.join(", ", names)
        : "%s and %d more settings"
            .formatted(String.join(", ", names.subList(0, shownCount)), names.size() - shownCount);
  }
}
