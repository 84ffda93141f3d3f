package org.lossmeter.adapters.postgresql;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/** The server parameters that follow from a trial's settings. */
final class ServerParameters {
  static final String SYNCHRONOUS_COMMIT = "synchronous_commit";
  static final String STANDBY_NAMES = "synchronous_standby_names";
  static final String FSYNC = "fsync";
  static final String READ_ONLY = "default_transaction_read_only";
  static final String TERM_RECORD = "lossmeter.term_record";

  /** The timeline ID before a promotion whose term is not in the WAL yet; otherwise empty. */
  static final String PROMOTED_FROM = "lossmeter.promoted_from";

  static final String SENDER_TIMEOUT = "wal_sender_timeout";

  static final List<String> LOCAL_COMMIT_LEVELS = List.of("off", "local");

  /** The libpq service that holds the user's options of the replication connection. */
  static final String STANDBY_SERVICE = "standby";

  /** The server's defaults of the parameters that lossmeter evaluates, unless they are empty. */
  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          Map.entry(SYNCHRONOUS_COMMIT, "on"),
          Map.entry(FSYNC, "on"),
          Map.entry(SENDER_TIMEOUT, "60000"),
          Map.entry("archive_mode", "off"),
          Map.entry("dynamic_shared_memory_type", "posix"),
          Map.entry("hot_standby", "on"),
          Map.entry("max_connections", "100"),
          Map.entry("max_locks_per_transaction", "64"),
          Map.entry("max_prepared_transactions", "0"),
          Map.entry("max_replication_slots", "10"),
          Map.entry("max_slot_wal_keep_size", "-1"),
          Map.entry("max_wal_senders", "10"),
          Map.entry("max_worker_processes", "8"),
          Map.entry("min_dynamic_shared_memory", "0"),
          Map.entry("restart_after_crash", "on"),
          Map.entry("wal_keep_size", "0"),
          Map.entry("wal_level", "replica"),
          Map.entry("wal_log_hints", "off"));

  private ServerParameters() {}

  static String getDefault(String name) {
    return DEFAULTS.getOrDefault(name, "");
  }

  /** Returns the {@code synchronous_commit} that {@code replication.*} requests. */
  static String getCommitLevel(TrialSettings settings) {
    ReplicationSettings requested = settings.replication().resolveRequested();
    if (requested.mode() == ReplicationMode.ASYNC
        && !hasUserStandbyNames(settings)
        && !PatroniSettings.selectOverrides(settings).has(PatroniSettings.SYNCHRONOUS_MODE)) {
      return "local";
    }
    return requested.ackPoint() == AckPoint.FSYNC ? "on" : "remote_write";
  }

  /**
   * Returns whether {@code synchronous_standby_names} is the user's, so that no role change may set
   * it.
   */
  static boolean hasUserStandbyNames(TrialSettings settings) {
    return settings.database().configuration() != null
        || PostgresqlFormat.INSTANCE.normalizeSettings(settings).containsKey(STANDBY_NAMES)
        || PostgresqlFormat.INSTANCE.listChangedNames(settings).contains(STANDBY_NAMES);
  }

  /** Returns the {@code synchronous_standby_names} that {@code replication.*} requests. */
  static String formatStandbyNames(TrialSettings settings, List<String> replicas) {
    ReplicationSettings requested = settings.replication().resolveRequested();
    return new StandbyNames(
            "ANY",
            requested.countAwaitedReplicas(Math.max(1, replicas.size()) + 1),
            replicas.isEmpty() ? List.of("none") : replicas)
        .formatValue();
  }

  /** Returns the {@code primary_conninfo} with which {@code node} follows {@code primary}. */
  static String formatPrimaryConnection(AttemptPlan plan, String node, String primary) {
    return PostgresqlConnector.formatConnectionInfo(
            plan.resolveRoute(node, primary), PostgresqlSetup.PASSWORD_FILE_PATH)
        + " service="
        + STANDBY_SERVICE
        + " application_name="
        + node;
  }

  /** Returns one line of a configuration file. */
  static String formatLine(String name, String value) {
    return name + " = '" + value.replaceAll("['\\\\]", "$0$0").replace("\n", "\\n") + "'\n";
  }

  /** Returns the configuration file of a node that has no term yet. */
  static String formatConfiguration(ProcessConfiguration node, NodeConfiguration configuration) {
    TrialSettings settings = node.plan().settings();
    Map<String, String> parameters = configuration.listServerValues();
    parameters.put("listen_addresses", node.bindHost());
    parameters.put("port", Integer.toString(node.plan().getProcess(node.name()).address().port()));
    parameters.put("unix_socket_directories", "");
    // Other tools expect a promoted standby to be writable.
    parameters.put(READ_ONLY, settings.failover().hasBuiltinManager() ? "on" : "off");
    if (WriteFence.isNeeded(settings)) {
      parameters.put(WriteFence.PARAMETER, "on");
    }
    parameters.put(TERM_RECORD, "");
    parameters.put(PROMOTED_FROM, "");
    if (settings.database().tls()) {
      parameters.put("ssl", "on");
      parameters.put("ssl_cert_file", "../" + ServerDirectory.CERTIFICATE_FILE);
      parameters.put("ssl_key_file", "../" + ServerDirectory.KEY_FILE);
    }
    if (configuration.user.findParameter("archive_mode").isPresent()) {
      // The team's archive must not be written, and WAL that is never archived would fill the disk.
      parameters.put("archive_command", "exit 0");
    }
    return parameters.entrySet().stream()
        .map(entry -> formatLine(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining());
  }
}
