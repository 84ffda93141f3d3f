package org.lossmeter.settings.reader;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.ObjectUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.FaultSchedule;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;

/** The values in a preset that derive from the timeouts in force, the load and the node count. */
final class PresetVariables {
  private static final Duration MIN_DETECTION_MARGIN = Duration.ofSeconds(3);
  private static final Duration FALLBACK_MARGIN = Duration.ofSeconds(2);
  private static final Duration COMMIT_MARGIN = Duration.ofMillis(130);
  private static final Duration MIN_COMMIT_CYCLE = Duration.ofMillis(1);

  /** Servers have no value for "never", so operators configure a timeout at least this long. */
  private static final Duration DISABLED_FALLBACK = Duration.ofDays(1);

  /** Stands for a measured rate, which must not change the schedule when it is recorded. */
  private static final long ASSUMED_RATE = 5_000;

  private static final int PROBE_HEADER_BYTES = 16;

  /** The built-in database's log packs the header and the key. */
  private static final int PACKED_HEADER_BYTES = 10;

  private static final long MIN_BYTE_RATE = 2_000;

  private final Map<String, String> values = new HashMap<>();
  private final Map<String, Duration> timeouts = new HashMap<>();
  private final List<String> replicas;

  PresetVariables(
      DatabaseSettings database,
      ReplicationSettings replication,
      FailoverSettings failover,
      LoadSettings load) {
    replicas =
        IntStream.range(1, database.nodes()).mapToObj(number -> "replica-" + number).toList();
    String leadingReplica = replicas.get(Math.min(1, replicas.size() - 1));
    values.put("leading_replica", leadingReplica);
    if (replicas.size() > 1) {
      values.put("lagging_replicas", joinReplicasExcept(leadingReplica));
      values.put("other_replicas", joinReplicasExcept(replicas.get(0)));
    }
    addDetectionValues(database, failover.detectionTimeout());
    values.put(failover.hasBuiltinManager() ? "builtin_manager" : "other_manager", "");
    if (!Requirement.promotesDisconnected(database, failover)) {
      values.put("refuses_disconnected", "");
    }
    Duration reconnect = database.resolveType().getReconnectInterval();
    if (!failover.hasBuiltinManager() && !reconnect.isZero()) {
      // A primary that the tool has demoted needs another loop of the tool to return.
      values.put(
          "past_reconnect",
          Durations.format(reconnect.plus(failover.detectionTimeout().dividedBy(2))));
    }
    addFallbackValues(replication.fallbackTimeout());
    addLoadValues(database, load);
    addReturnValues(database, replication);
    if (replication.mode() != ReplicationMode.ASYNC) {
      values.put("acks_await_replica", "");
    }
    values.put(
        database.resolveType().appliesOnReceipt() ? "applies_on_receipt" : "separate_applier", "");
    // A hook's delay of a disk has no observable effect.
    if (database.resolveType().syncsRightAfterConfirming() && database.cluster() == null) {
      values.put("slow_sync", "50ms");
    }
    values.put("during_slow_sync", values.containsKey("slow_sync") ? ", trigger: ack" : "");
    timeouts.put("shortest_timeout", ObjectUtils.min(failover.detectionTimeout(), load.timeout()));
  }

  List<String> getReplicas() {
    return replicas;
  }

  /**
   * Returns null if the trial has no such value. {@code TIMEOUT:FACTOR} and {@code
   * TIMEOUT:FACTOR..FACTOR} are multiples of a timeout.
   */
  @Nullable String findValue(String name) {
    String[] parts = name.split(":", 2);
    Duration timeout = timeouts.get(parts[0]);
    if (timeout == null) {
      return values.get(name);
    }
    return Arrays.stream(FaultSchedule.RANGE_SEPARATOR.split(parts[1], 2))
        .map(
            factor ->
                Duration.ofMillis(
                    (long) Math.ceil(timeout.toMillis() * Double.parseDouble(factor))))
        .map(multiple -> Durations.format(ObjectUtils.min(multiple, FaultStep.MAX_DURATION)))
        .collect(Collectors.joining(".."));
  }

  private String joinReplicasExcept(String excluded) {
    return replicas.stream()
        .filter(replica -> !replica.equals(excluded))
        .collect(Collectors.joining(", "));
  }

  private void addDetectionValues(DatabaseSettings database, Duration detection) {
    timeouts.put("detection", detection);
    Duration pastDetection =
        detection.plus(ObjectUtils.max(MIN_DETECTION_MARGIN, detection.dividedBy(2)));
    values.put("past_detection", Durations.format(pastDetection));
    values.put("apply_stall", Durations.format(pastDetection.plusSeconds(1)));
    if (database.resolveType().withholdsVoteAfterRestart()) {
      values.put("quorum_wait", Durations.format(pastDetection));
    }
  }

  private void addFallbackValues(@Nullable Duration fallback) {
    Duration pastFallback = Duration.ZERO;
    if (fallback != null && fallback.compareTo(DISABLED_FALLBACK) < 0) {
      timeouts.put("fallback", fallback);
      pastFallback = fallback.plus(FALLBACK_MARGIN);
      values.put("past_fallback", Durations.format(pastFallback));
    }
    for (int seconds : List.of(4, 12)) {
      values.put(
          "past_fallback_or_" + seconds + "s",
          Durations.format(ObjectUtils.max(pastFallback, Duration.ofSeconds(seconds))));
    }
  }

  /** The survivor of two nodes acknowledges no write until the old primary is its replica. */
  private void addReturnValues(DatabaseSettings database, ReplicationSettings replication) {
    boolean required =
        replicas.size() == 1
            && database.type().equals(DatabaseSettings.DEFAULT_TYPE)
            && replication.mode() != ReplicationMode.ASYNC
            && !timeouts.containsKey("fallback");
    values.put("unless_promotion", required ? "" : ", unless: promotion");
    if (required) {
      values.put("required_replica", "primary");
    }
  }

  private void addLoadValues(DatabaseSettings database, LoadSettings load) {
    Duration commitInterval = database.groupCommitInterval();
    timeouts.put("client_timeout", load.timeout());
    values.put(
        "commit_cycle",
        "0.." + Durations.format(ObjectUtils.max(commitInterval, MIN_COMMIT_CYCLE)));
    values.put("past_commit", Durations.format(commitInterval.plus(COMMIT_MARGIN)));
    long rate =
        database.resolveType().sustainsDefaultRate() && !load.autoRate()
            ? load.getPeakScheduledRate()
            : ASSUMED_RATE;
    int headerBytes =
        database.type().equals(DatabaseSettings.DEFAULT_TYPE)
            ? PACKED_HEADER_BYTES
            : PROBE_HEADER_BYTES;
    long byteRate =
        Math.min(
            Integer.MAX_VALUE / 2,
            Math.max(MIN_BYTE_RATE, rate * (headerBytes + load.computeMaxPayloadBytes())));
    values.put("congested_bandwidth", byteRate / 10 + ".." + byteRate / 2);
    values.put("log_tail_bytes", byteRate / 4 + ".." + 2 * byteRate);
  }
}
