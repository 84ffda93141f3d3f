package org.lossmeter.settings.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/** Reads {@code replication.*}, and compares the stated values with what the servers do. */
final class ReplicationReader {
  private static final String PREFIX = "replication.";

  /** Present in recorded settings, which are valid input. */
  private static final String REQUESTED = PREFIX + "requested";

  private ReplicationReader() {}

  static ReplicationSettings readReplication(Section section, DatabaseSettings database) {
    ReplicationSettings stated = readValues(section, PREFIX, database);
    return section.findValue(REQUESTED + ".mode").isEmpty()
        ? stated
        : stated.withRequested(readValues(section, REQUESTED + ".", database));
  }

  /** Refuses each value that {@code layer} states and that the servers contradict. */
  static void checkStatedValues(
      SettingsLayer layer, TrialSettings stated, ReplicationResolver.Resolution resolution) {
    int nodeCount = stated.database().nodes();
    Map<String, String> statedValues = formatValues(stated.replication(), nodeCount);
    String origin = resolution.origin() == null ? "" : " (" + resolution.origin() + ")";
    List<String> errors = new ArrayList<>();
    formatValues(resolution.replication(), nodeCount)
        .forEach(
            (name, observed) ->
                layer
                    .findValue(PREFIX + name)
                    .filter(value -> !observed.equals(statedValues.get(name)))
                    .map(
                        value ->
                            value.createError(
                                "is %s, but the servers run %s%s; remove it, or change the servers' settings"
                                    .formatted(statedValues.get(name), observed, origin)))
                    .ifPresent(error -> errors.add(error.getMessage())));
    UsageException.throwIfAny(errors);
  }

  private static Map<String, String> formatValues(ReplicationSettings replication, int nodeCount) {

    return new TreeMap<>(
        Map.of(
            "mode", replication.mode().getLabel(),
            "wait_count", Integer.toString(replication.countAwaitedReplicas(nodeCount)),
            "fallback_timeout", replication.formatFallbackTimeout(),
            "ack_point", replication.ackPoint().getLabel()));
  }

  private static ReplicationSettings readValues(
      Section section, String prefix, DatabaseSettings database) {
    ReplicationMode mode =
        section.getChoice(
            prefix + "mode",
            database.resolveType().clientsAwaitReplicas()
                ? ReplicationMode.ASYNC
                : ReplicationMode.SEMI_SYNC);
    return new ReplicationSettings(
        mode,
        section
            .findValue(prefix + "fallback_timeout")
            .filter(value -> !value.isWord("never"))
            .map(value -> value.asDuration(Duration.ofMillis(1), Duration.ofDays(46)))
            .orElse(null),
        section.getChoice(prefix + "ack_point", AckPoint.FSYNC),
        section.getDuration(prefix + "fsync_interval", "1s", "1ms", "1m"),
        section
            .findValue(prefix + "wait_count")
            .map(value -> readWaitCount(value, mode, database.nodes()))
            .orElse(null),
        null);
  }

  private static @Nullable Integer readWaitCount(Value value, ReplicationMode mode, int nodeCount) {
    int count = value.asInt(0, nodeCount - 1);
    if (count == mode.countAwaitedReplicas(nodeCount)) {
      return null;
    }
    ReplicationMode expected =
        count == 0
            ? ReplicationMode.ASYNC
            : count == nodeCount - 1 ? ReplicationMode.SYNC : ReplicationMode.SEMI_SYNC;
    if (mode != expected) {
      throw value.createError("needs replication.mode: " + expected.getLabel());
    }
    return count;
  }
}
