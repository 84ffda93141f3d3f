package org.lossmeter.adapters.mysql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapters.sql.SqlLossCauses;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.ServerObservation;

/** How MySQL and MariaDB lose writes, beyond what all replicated databases share. */
final class MysqlLossCauses {
  static final Map<String, LossMechanism> LOG_TEXTS =
      Map.of(
          "Forced shutdown. Some updates might not be replicated", LossMechanism.FORCED_SHUTDOWN,
          "Timeout waiting for reply of binlog", LossMechanism.FALLBACK,
          "Recovery from source pos", LossMechanism.BACKLOG_LOST_AT_RESTART);

  private static final Map<String, String> SAFE_VALUES =
      Map.of(
          ServerVariables.SOURCE_ENABLED,
          "ON",
          ServerVariables.REPLICA_ENABLED,
          "ON",
          ServerVariables.TIMEOUT,
          Long.toString(ServerOptions.MAX_FALLBACK_MILLIS),
          "rpl_semi_sync_source_wait_point",
          "AFTER_SYNC",
          ServerVariables.SYNC_RELAY_LOG,
          "1");

  private MysqlLossCauses() {}

  static List<LossCause> listCauses(Flavor flavor, ServerObservation server) {
    Map<String, String> variables = server.settings();
    List<LossCause> causes = new ArrayList<>();
    if (flavor instanceof MariadbFlavor) {
      causes.add(
          SqlLossCauses.describeCancelledCommit(
              "MariaDB ends a commit's wait for a replica at KILL QUERY, and reports success."));
      causes.add(
          LossCause.of(
              LossMechanism.BACKLOG_LOST_AT_RESTART,
              "The servers run MariaDB with GTID replication.",
              "A restarted MariaDB replica drops its relay log, which held writes that it had confirmed and not yet applied.",
              "No MariaDB setting prevents this. After a replica restarts, do not promote until it has caught up, or recover the old primary's binary log first."));
    } else if ("ON".equals(variables.get("relay_log_recovery"))) {
      causes.add(
          LossCause.of(
              LossMechanism.BACKLOG_LOST_AT_RESTART,
              "The servers reported relay_log_recovery=ON.",
              "Relay-log recovery deleted the restarted replica's relay log, which held writes that it had confirmed and not yet applied.",
              "Set relay_log_recovery=OFF, with sync_relay_log=1 so that the relay log survives a crash intact.",
              "database.settings.relay_log_recovery=OFF",
              "replication.ack_point=fsync"));
    }
    String waitName = flavor.translateName(ServerVariables.WAIT_NO_REPLICA);
    if ("OFF".equals(variables.get(waitName))) {
      causes.add(
          LossCause.of(
              LossMechanism.NO_REPLICA_WAIT,
              "The servers reported " + waitName + "=OFF.",
              "With no replica connected, the primary acknowledged writes at once, before any semi-sync timeout.",
              "Set " + waitName + "=ON, and a semi-sync timeout that never expires.",
              "database.settings." + waitName + "=ON",
              "replication.fallback_timeout=never"));
    }
    List<String> unsynced =
        Stream.of("innodb_flush_log_at_trx_commit", "sync_binlog")
            .filter(name -> !variables.getOrDefault(name, "1").equals("1"))
            .toList();
    if (!unsynced.isEmpty()) {
      causes.add(
          new LossCause(
              LossMechanism.UNSYNCED_COMMIT,
              unsynced.stream()
                  .map(name -> name + "=" + variables.get(name))
                  .collect(Collectors.joining(" and ", "The servers reported ", ".")),
              "Crash recovery dropped transactions that the server had committed and not synced.",
              "Set " + String.join(" and ", unsynced) + " to 1.",
              unsynced.stream().map(name -> "database.settings." + name + "=1").toList()));
    }
    causes.add(LossCause.ofUnsafeSettings(listSafeValues(flavor, variables)));
    return causes;
  }

  /**
   * Returns the values of lossless semi-sync that differ from {@code reported}, in the server's
   * spelling.
   */
  private static Map<String, String> listSafeValues(Flavor flavor, Map<String, String> reported) {
    Map<String, String> safeValues = new TreeMap<>();
    SAFE_VALUES.forEach(
        (name, value) -> {
          String serverName =
              reported.keySet().stream()
                  .filter(candidate -> ServerVariables.normalizeName(candidate).equals(name))
                  .findFirst()
                  .orElse(flavor.translateName(name));
          if (!value.equals(reported.get(serverName))) {
            safeValues.put(serverName, value);
          }
        });
    return safeValues;
  }
}
