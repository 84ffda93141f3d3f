package org.lossmeter.report.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.Sha256;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ManagerType;

/** Operations on settings as recorded in JSON, which also work for recordings of other builds. */
public final class RecordedSettings {
  private static final int DIGEST_LENGTH = 16;

  /** Safe values that a description omits. */
  private static final Set<String> IMPLIED_SETTINGS =
      Set.of(
          "failover.promotion=most-received",
          "failover.apply_backlog=true",
          "failover.require_quorum=true",
          "failover.restart_as_primary=false",
          "conditions.network=proxy",
          "load.workload=append",
          "load.writes_per_commit=1",
          "database.calibration_loss=0.0");

  private static final Pattern DATABASE_KEYS =
      Pattern.compile(
          "database\\.(binaries|upgrade_binaries|calibration_loss|cluster|settings\\..*)|conditions\\.(network|sites\\..*|site_latency)"
              + "|database\\.(tls|endpoint)|load\\.(workload|writes_per_commit|sql|retries|wait_for_fsync)");

  /** Settings that only lossmeter's own failover manager obeys. */
  private static final Pattern OWN_MANAGER_KEYS =
      Pattern.compile(
          "failover\\.(promotion|apply_backlog|require_quorum|restart_as_primary|toggle_semi_sync)");

  private RecordedSettings() {}

  /** Returns the digest under which attempts are pooled: that of all settings except the seed. */
  public static String computeDigest(JsonNode settings) {
    return Sha256.computeHex(Json.toBytes(removeSeed(settings))).substring(0, DIGEST_LENGTH);
  }

  public static JsonNode removeSeed(JsonNode settings) {
    return removeProperty(settings, "seed");
  }

  /** Returns an empty object if {@code settingsByDigest} lacks the settings of {@code row}. */
  public static JsonNode findSettings(CampaignRow row, Map<String, JsonNode> settingsByDigest) {
    return settingsByDigest.getOrDefault(row.settingsDigest(), Json.getMapper().createObjectNode());
  }

  /** Returns empty if this build cannot decode {@code settings}. */
  public static Optional<TrialSettings> decodeSettings(JsonNode settings, long seed) {
    try {
      return Optional.of(
          Json.fromBytes(Json.toBytes(settings), TrialSettings.class).withSeed(seed));
    } catch (UncheckedIOException e) {
      return Optional.empty();
    }
  }

  /**
   * Returns the {@code KEY=VALUE} arguments that give the {@code decoded} form of {@code recorded}.
   */
  public static List<String> listOverrides(TrialSettings decoded, JsonNode recorded) {
    // A setting that an older build did not record decodes as zero, which is not its default.
    // A campaign's recorded settings omit the seed.
    return SettingsLoader.formatOverrides(decoded).stream()
        .filter(
            override ->
                override.startsWith("seed=")
                    || override.startsWith("replication.")
                    || !recorded
                        .at("/" + override.split("=", 2)[0].replace('.', '/'))
                        .isMissingNode())
        .toList();
  }

  public static boolean isCalibration(JsonNode settings) {
    return settings.at("/database/calibration_loss").asDouble() > 0;
  }

  /**
   * Returns the database type, the replication mode, the failover manager and each setting in force
   * that bears on durability.
   */
  public static String describeDatabase(JsonNode settings) {
    return describeDatabase(settings, /* withReplication= */ true);
  }

  public static String describeDatabase(JsonNode settings, boolean withReplication) {
    String mode = settings.at("/replication/mode").asText("unknown mode");
    StringJoiner description =
        new StringJoiner(", ").add(settings.at("/database/type").asText("unknown") + " database");
    if (withReplication) {
      description.add(mode);
    }
    if (withReplication && !mode.equals("async")) {
      description
          .add("fallback_timeout=" + settings.at("/replication/fallback_timeout").asText("never"))
          .add("ack_point=" + settings.at("/replication/ack_point").asText("unknown"));
    }
    String manager = settings.at("/failover/manager").asText("unknown");
    description.add("manager=" + settings.at("/failover/tool").asText(manager));
    boolean ownManager = manager.equals(ManagerType.BUILTIN.name());
    flattenSettings(settings)
        .forEach(
            (key, value) -> {
              if ((DATABASE_KEYS.matcher(key).matches()
                      || (ownManager && OWN_MANAGER_KEYS.matcher(key).matches()))
                  && !IMPLIED_SETTINGS.contains(key + "=" + value)) {
                description.add(
                    key.replaceFirst("^(database\\.settings|\\w+)\\.", "") + "=" + value);
              }
            });
    return description.toString();
  }

  /** Returns, for example, {@code 400 clients at 60,000 writes/s}. */
  public static String describeLoad(JsonNode settings) {
    return describeLoad(settings, List.of());
  }

  /** States the range of {@code measuredRates} instead of {@code load.rate}, unless it is empty. */
  public static String describeLoad(JsonNode settings, List<Long> measuredRates) {
    JsonNode load = settings.path("load");
    String clients = Numbers.formatCount(load.path("clients").asLong(), "client");
    JsonNode stages = load.path("stages");
    if (!stages.isEmpty()) {
      return clients + " in " + Numbers.formatCount(stages.size(), "load stage");
    }
    String rate =
        measuredRates.isEmpty()
            ? Numbers.formatCount(load.path("rate").asLong())
            : Stream.of(Collections.min(measuredRates), Collections.max(measuredRates))
                .distinct()
                .map(Numbers::formatCount)
                .collect(Collectors.joining(" to ", "a measured ", ""));
    return clients + " at " + rate + " writes/s";
  }

  /** Returns each value by its dotted key, in document order. A list is one JSON value. */
  public static Map<String, String> flattenSettings(JsonNode settings) {
    Map<String, String> values = new LinkedHashMap<>();
    settings.forEachEntry(
        (name, node) -> {
          if (node.isObject()) {
            flattenSettings(node).forEach((key, value) -> values.put(name + "." + key, value));
          } else {
            values.put(name, node.isArray() ? node.toString() : node.asText());
          }
        });
    return values;
  }

  /**
   * Like {@link #flattenSettings}, with only the replication values that were in force. The
   * requested ones are recorded only if they differ, and a timeout of never only by its absence.
   */
  public static Map<String, String> flattenEffectiveSettings(JsonNode settings) {
    Map<String, String> values = flattenSettings(settings);
    values.keySet().removeIf(key -> key.startsWith("replication.requested."));
    if (settings.has("replication")) {
      values.putIfAbsent("replication.fallback_timeout", "never");
    }
    return values;
  }

  /** Returns whether the {@code KEY=VALUE} of {@code override} already holds in {@code values}. */
  public static boolean isInForce(String override, Map<String, String> values) {
    String key = override.split("=", 2)[0];
    // The only setting that is recorded by its absence is a timeout of never.
    return override.equalsIgnoreCase(key + "=" + values.getOrDefault(key, "never"));
  }

  private static JsonNode removeProperty(JsonNode settings, String name) {
    return settings instanceof ObjectNode object ? object.deepCopy().without(name) : settings;
  }
}
