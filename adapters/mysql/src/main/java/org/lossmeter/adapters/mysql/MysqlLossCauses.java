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
import org.lossmeter.settings.TrialSettings;

/** How MySQL and MariaDB lose writes, beyond what all replicated databases share. */
final class MysqlLossCauses {
  static final Map<String, LossMechanism> LOG_TEXTS =
      Map.of(
          "Forced shutdown. Some updates might not be replicated",
          LossMechanism.FORCED_SHUTDOWN,
          "Timeout waiting for reply of binlog",
          LossMechanism.FALLBACK,
          "Recovery from source pos",
          LossMechanism.BACKLOG_LOST_AT_RESTART,
          "Recovery from master pos",
          LossMechanism.BACKLOG_LOST_AT_RESTART);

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
          ServerVariables.LOG_UPDATES,
          "ON",
          ServerVariables.SYNC_RELAY_LOG,
          "1");

  /** With the flag and the longest timeout, a replica's applier would wait for good. */
  private static final String TOGGLE_REMEDY =
      "Have the failover tool keep the semi-sync source flag off on replicas.";

  private MysqlLossCauses() {}

  static List<LossCause> listCauses(
      Flavor flavor, TrialSettings settings, ServerObservation server) {
    Map<String, String> variables = server.settings();
    ServerVariables normalized = ServerVariables.normalizeNames(variables);
    List<LossCause> causes = new ArrayList<>();
    if (flavor instanceof MariadbFlavor) {
      causes.add(
          SqlLossCauses.describeCancelledCommit(
              "MariaDB ends a commit's wait for a replica at KILL QUERY, and reports success."));
      if ("AFTER_SYNC".equals(variables.get("rpl_semi_sync_master_wait_point"))) {
        causes.add(
            LossCause.of(
                LossMechanism.CANCELLED_GROUP,
                "The servers reported rpl_semi_sync_master_wait_point=AFTER_SYNC.",
                "One session waits for its whole commit group, so its cancel also acknowledges other clients' commits, even later ones.",
                ""));
      }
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
    String waitName = normalized.getServerName(ServerVariables.WAIT_NO_REPLICA);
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
    if (settings.database().cluster() == null) {
      causes.addAll(listRoleCauses(flavor, settings, server));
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
    Map<String, String> safeValues = listSafeValues(normalized);
    // The servers report these as safe only because the trial changed them.
    Map.of(
            normalized.getServerName(ServerVariables.LOG_UPDATES),
            "ON",
            "default_storage_engine",
            "InnoDB")
        .forEach(
            (name, value) -> {
              if (isAdded(server, name)) {
                safeValues.put(name, value);
              }
            });
    if (!normalized.isEnabled(ServerVariables.SOURCE_ENABLED)
        && isAdded(server, "log_bin")
        && settings.database().configuration() != null) {
      safeValues.put("log_bin", ServerOptions.BINARY_LOG_NAME);
    }
    LossCause fix = LossCause.ofUnsafeSettings(safeValues);
    causes.add(
        Stream.of(ServerVariables.TIMEOUT, ServerVariables.SOURCE_ENABLED)
                .map(normalized::getServerName)
                .anyMatch(safeValues::containsKey)
            ? new LossCause(fix.mechanism(), "", "", TOGGLE_REMEDY, fix.overrides())
            : fix);
    return causes.stream().map(cause -> applyStatedSpelling(cause, settings)).toList();
  }

  /** An override in another spelling would not replace an entry of {@code database.settings}. */
  private static LossCause applyStatedSpelling(LossCause cause, TrialSettings settings) {
    List<String> overrides = new ArrayList<>();
    for (String override : cause.overrides()) {
      String[] parts = override.split("=", 2);
      overrides.add(
          settings.database().settings().keySet().stream()
                  .map(name -> LossCause.SERVER_SETTING_PREFIX + name)
                  .filter(
                      key ->
                          ServerVariables.normalizeName(key)
                              .equals(ServerVariables.normalizeName(parts[0])))
                  .findFirst()
                  .orElse(parts[0])
              + "="
              + parts[1]);
    }
    return new LossCause(
        cause.mechanism(), cause.observed(), cause.inferred(), cause.remedy(), overrides);
  }

  /** Returns what a started server's options make of a promotion and a restart. */
  private static List<LossCause> listRoleCauses(
      Flavor flavor, TrialSettings settings, ServerObservation server) {
    List<LossCause> causes = new ArrayList<>();
    ServerVariables variables = ServerVariables.normalizeNames(server.settings());
    if (new SettingsOptions(settings, flavor).keepsSourceFlagOnReplicas()
        && variables.getText(ServerVariables.TIMEOUT).matches("\\d+")
        && SourceFlag.canFallBack(variables)) {
      causes.add(
          LossCause.of(
              LossMechanism.FALLBACK,
              "The semi-sync source flag is set for replicas too, and a promoted node had already fallen back to async replication.",
              "A replica's applier waits for a replica of its own and times out, so the node is async at its promotion.",
              TOGGLE_REMEDY,
              "failover.toggle_semi_sync=true"));
    }
    if (isAdded(server, "read_only") && settings.database().configuration() != null) {
      causes.add(
          LossCause.of(
              LossMechanism.RESTARTED_PRIMARY,
              "",
              "",
              "Add read_only = ON to the server files, and let the failover tool choose the primary."));
    }
    return causes;
  }

  /** Returns whether the trial changed the option {@code name} of the user's files. */
  private static boolean isAdded(ServerObservation server, String name) {
    return List.of(server.settings().getOrDefault("configuration.added", "").split(" ", -1))
        .contains(name);
  }

  /**
   * Returns the values of lossless semi-sync that differ from {@code reported}, in the server's
   * spelling.
   */
  private static Map<String, String> listSafeValues(ServerVariables reported) {
    Map<String, String> safeValues = new TreeMap<>();
    SAFE_VALUES.forEach(
        (name, value) -> {
          if (!value.equals(reported.getText(name))) {
            safeValues.put(reported.getServerName(name), value);
          }
        });
    if (reported.hasVariable(SemiSyncPlugins.MISSING_LIBRARIES)) {
      safeValues.put(
          SemiSyncPlugins.LOAD_OPTION, reported.getText(SemiSyncPlugins.MISSING_LIBRARIES));
    }
    return safeValues;
  }
}
