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
  public static final String DIGEST_SETTING = "configuration.digest";

  private static final int DIGEST_LENGTH = 16;

  /** Only a fault of several rounds adds it, and all faults of a profile must be pooled. */
  private static final String RESTORE_SETTING = "wal_log_hints";

  public ConfigurationObservation {
    lines = List.copyOf(lines);
    changes =
        changes.stream().distinct().sorted(Comparator.comparing(SettingChange::name)).toList();
  }

  /** Returns the entries of a server's settings that keep different files from being pooled. */
  public Map<String, String> summarizeConfiguration() {
    ConfigurationObservation shared =
        new ConfigurationObservation(
            lines,
            changes.stream().filter(change -> !change.name().equals(RESTORE_SETTING)).toList());
    return Map.of(
        DIGEST_SETTING,
        Sha256.computeHex(Json.toBytes(shared)).substring(0, DIGEST_LENGTH),
        "configuration.overridden",
        joinNames(SettingChange.Kind.ISOLATION),
        "configuration.added",
        shared.joinNames(SettingChange.Kind.REQUIRED));
  }

  private String joinNames(SettingChange.Kind kind) {
    return changes.stream()
        .filter(change -> change.kind() == kind)
        .map(SettingChange::name)
        .collect(Collectors.joining(" "));
  }
}
