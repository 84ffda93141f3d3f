package org.lossmeter.adapters.mysql;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/** What a trial's {@code replication.*} and {@code database.settings} mean for a started server. */
record SettingsOptions(TrialSettings settings, Flavor flavor) {
  /** The one entry of {@code database.settings} that belongs to the replication channel. */
  private static final String CONNECT_RETRY = "source_connect_retry";

  /** Returns the options that {@code replication.*} stands for if the user has no files. */
  List<ServerOption> listReplicationOptions() {
    ReplicationSettings replication = settings.replication().resolveRequested();
    int awaitedCount = replication.countAwaitedReplicas(settings.database().nodes());
    Map<String, Object> values = new TreeMap<>();
    values.put(ServerVariables.SOURCE_ENABLED, awaitedCount > 0 ? "ON" : "OFF");
    values.put(ServerVariables.REPLICA_ENABLED, awaitedCount > 0 ? "ON" : "OFF");
    values.put(ServerVariables.TIMEOUT, computeFallbackMillis(replication));
    if (awaitedCount > 1) {
      values.put(ServerVariables.WAIT_COUNT, awaitedCount);
    }
    if (replication.ackPoint() == AckPoint.FSYNC) {
      values.put(ServerVariables.SYNC_RELAY_LOG, 1);
    }
    return values.entrySet().stream()
        .map(
            entry -> new ServerOption(entry.getKey(), entry.getValue().toString(), "replication.*"))
        .toList();
  }

  /** Returns {@code database.settings}, or throws a {@link UsageException} for a refused entry. */
  List<ServerOption> listServerSettings() {
    return streamSettings()
        .filter(option -> !option.getVariableName().equals(CONNECT_RETRY))
        .toList();
  }

  /**
   * Returns the further clauses of CHANGE REPLICATION SOURCE. The vendor's defaults apply
   * otherwise.
   */
  String formatChannelOptions() {
    Optional<String> seconds =
        streamSettings()
            .filter(option -> option.getVariableName().equals(CONNECT_RETRY))
            .findFirst()
            .map(ServerOption::value);
    if (seconds.isEmpty()) {
      return "";
    }
    if (!seconds.get().matches("[1-9]\\d{0,5}")) {
      throw new UsageException(
          "database.settings.%s is %s; expected 1 to 999999 seconds"
              .formatted(flavor.translateName(CONNECT_RETRY), seconds.get()));
    }
    return ", " + flavor.translateName(CONNECT_RETRY) + " = " + seconds.get();
  }

  /**
   * Returns whether only the term's replica set confirms commits, and all of it under {@code sync}.
   * That is the meaning of {@code replication.mode}; the user's own semi-sync flags and wait count
   * apply unchanged.
   */
  boolean usesReplicaSet() {
    return settings.database().configuration() == null
        && settings.replication().resolveRequested().waitCount() == null
        && streamSettings()
            .map(ServerOption::getVariableName)
            .noneMatch(
                Set.of(
                        ServerVariables.SOURCE_ENABLED,
                        ServerVariables.REPLICA_ENABLED,
                        ServerVariables.WAIT_COUNT)
                    ::contains);
  }

  /** The user's own {@link SourceFlag} applies in every role, unless their tool toggles it. */
  boolean keepsSourceFlagOnReplicas() {
    return !settings.failover().toggleSemiSync()
        && (settings.database().configuration() != null
            || ServerOption.findLast(listServerSettings(), ServerVariables.SOURCE_ENABLED)
                .isPresent());
  }

  static long computeFallbackMillis(ReplicationSettings replication) {
    Duration timeout = replication.fallbackTimeout();
    return timeout == null
        ? ServerOptions.MAX_FALLBACK_MILLIS
        : Math.min(timeout.toMillis(), ServerOptions.MAX_FALLBACK_MILLIS);
  }

  private Stream<ServerOption> streamSettings() {
    return OptionPolicy.INSTANCE.normalizeSettings(settings).entrySet().stream()
        .map(entry -> new ServerOption(entry.getKey(), entry.getValue(), "database.settings"));
  }
}
