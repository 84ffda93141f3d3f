package org.lossmeter.recording.observation;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;

/**
 * The user's configuration of one started server.
 *
 * @param lines the user's options that ran, in order and in the server's own syntax, without
 *     secrets
 */
public record ConfigurationObservation(List<String> lines, List<SettingChange> changes) {
  private static final int DIGEST_LENGTH = 16;

  public ConfigurationObservation {
    lines = List.copyOf(lines);
    changes =
        changes.stream().distinct().sorted(Comparator.comparing(SettingChange::name)).toList();
  }

  /** Returns the entries of a server's settings that keep different files from being pooled. */
  public Map<String, String> summarizeConfiguration() {
    return Map.of(
        "configuration.digest", Sha256.computeHex(Json.toBytes(this)).substring(0, DIGEST_LENGTH),
        "configuration.overridden", joinNames(SettingChange.Kind.ISOLATION),
        "configuration.added", joinNames(SettingChange.Kind.REQUIRED));
  }

  private String joinNames(SettingChange.Kind kind) {
    return changes.stream()
        .filter(change -> change.kind() == kind)
        .map(SettingChange::name)
        .collect(Collectors.joining(" "));
  }
}
