package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.adapters.configuration.ServerFiles;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** The server parameters that follow from a trial's settings. */
final class ServerParameters {
  static final String SYNCHRONOUS_COMMIT = "synchronous_commit";
  static final String STANDBY_NAMES = "synchronous_standby_names";
  static final String FSYNC = "fsync";
  static final String READ_ONLY = "default_transaction_read_only";
  static final String TERM_RECORD = "lossmeter.term_record";

  private static final int MIN_MAJOR_VERSION = 15;
  private static final int SPARE_CONNECTION_COUNT = 50;
  private static final List<String> COMMIT_LEVELS =
      List.of("off", "local", "remote_write", "on", "remote_apply");

  private ServerParameters() {}

  /**
   * Throws a {@link UsageException} for an entry of {@code database.settings} that is not allowed.
   */
  static void validateParameters(TrialSettings settings) {
    PostgresqlFormat.INSTANCE.normalizeSettings(settings);
    if (!COMMIT_LEVELS.contains(getCommitLevel(settings))) {
      throw new UsageException(
          "database.settings.synchronous_commit is \""
              + getCommitLevel(settings)
              + "\"; expected one of "
              + String.join(", ", COMMIT_LEVELS));
    }
    String fsync = settings.database().settings().getOrDefault(FSYNC, "on");
    if (fsync.matches("(?i)off|false|no|0")
        && countAwaitedStandbys(settings) > 0
        && settings.replication().ackPoint() == AckPoint.FSYNC) {
      throw new SettingConflict(FSYNC, fsync, "replication.ack_point must be receive")
          .toUsageException();
    }
  }

  /**
   * Has {@code serverProgram} parse {@code database.settings} and report its version, without
   * starting.
   */
  static void checkWithServer(TrialSettings settings, Path serverProgram) {
    List<String> command =
        new ArrayList<>(
            List.of(
                serverProgram.toString(),
                "-C",
                "server_version_num",
                "--config-file=/dev/null",
                "--hba-file=/dev/null",
                "--ident-file=/dev/null",
                "--data-directory=/nonexistent"));
    settings.database().settings().forEach((name, value) -> command.add("--" + name + "=" + value));
    String output;
    try {
      output = ServerPrograms.runProgram(command);
    } catch (IOException e) {
      throw new UsageException("PostgreSQL refused database.settings: " + e.getMessage(), e);
    }
    if (output
        .lines()
        .noneMatch(
            line ->
                line.matches("\\d{6}") && Integer.parseInt(line) / 10_000 >= MIN_MAJOR_VERSION)) {
      throw new UsageException(
          serverProgram
              + " has server_version_num "
              + output
              + "; expected PostgreSQL "
              + MIN_MAJOR_VERSION
              + " or later");
    }
  }

  /**
   * Returns the level in {@code database.settings}, or else the one for the replication settings.
   */
  static String getCommitLevel(TrialSettings settings) {
    String synchronousLevel =
        settings.replication().ackPoint() == AckPoint.FSYNC ? "on" : "remote_write";
    return settings
        .database()
        .settings()
        .getOrDefault(
            SYNCHRONOUS_COMMIT,
            settings.replication().mode() == ReplicationMode.ASYNC ? "local" : synchronousLevel)
        .toLowerCase(Locale.ROOT);
  }

  /** Returns the number of standbys for which {@code replication.mode} waits. */
  static int countAwaitedStandbys(TrialSettings settings) {
    return settings.replication().mode().countAwaitedReplicas(settings.database().nodes());
  }

  /** Keeps the method of {@code previousNames}, which is FIRST unless it is empty or says ANY. */
  static String formatStandbyNames(
      ReplicationMode mode, List<String> replicas, String previousNames) {
    String method = previousNames.matches("(?i)\\s*(ANY\\s.*)?") ? "ANY " : "FIRST ";
    String names = replicas.stream().collect(Collectors.joining("\", \"", " (\"", "\")"));
    return switch (mode) {
      case ASYNC -> "";
      case SEMI_SYNC -> method + 1 + names;
      case SYNC -> method + replicas.size() + names;
    };
  }

  /** Returns the {@code primary_conninfo} with which {@code node} follows {@code primary}. */
  static String formatPrimaryConnection(AttemptPlan plan, String node, String primary) {
    return PostgresqlConnector.formatConnectionInfo(
            plan.resolveRoute(node, primary), PostgresqlSetup.PASSWORD_FILE_PATH)
        + " application_name="
        + node;
  }

  /** Returns the configuration file of a node that has no term yet. */
  static String formatConfiguration(ProcessConfiguration node) {
    return deriveParameters(node).entrySet().stream()
        .map(
            entry ->
                entry.getKey()
                    + " = '"
                    + entry.getValue().toString().replaceAll("['\\\\]", "$0$0")
                    + "'\n")
        .collect(Collectors.joining());
  }

  /** Returns a mutable map of the parameters in {@link #formatConfiguration}. */
  static Map<String, Object> deriveParameters(ProcessConfiguration node) {
    AttemptPlan plan = node.plan();
    TrialSettings settings = plan.settings();
    List<String> otherNodes =
        plan.getProcesses(Role.DATABASE).stream()
            .map(ProcessPlan::name)
            .filter(name -> !name.equals(node.name()))
            .toList();
    ServerFiles files = PostgresqlFormat.INSTANCE.readFiles(node);
    Map<String, String> requested = files.resolveValues(Map.of());
    Map<String, Object> parameters = new LinkedHashMap<>();
    parameters.put("listen_addresses", node.bindHost());
    parameters.put("port", plan.getProcess(node.name()).address().port());
    parameters.put("unix_socket_directories", "");
    // A backend that waits for a standby outlives its client's timeout and reconnect.
    parameters.put(
        "max_connections",
        4 * settings.load().clients() / settings.load().clientsPerConnection()
            + SPARE_CONNECTION_COUNT);
    // The agent must see a backend's crash as an exit of the node.
    parameters.put("restart_after_crash", "off");
    // POSIX segments would remain in /dev/shm after a SIGKILL.
    parameters.put("dynamic_shared_memory_type", "mmap");
    parameters.put("min_dynamic_shared_memory", "16MB");
    parameters.put("wal_keep_size", "1GB");
    // pg_rewind needs it.
    parameters.put("wal_log_hints", settings.fault().count() > 1 ? "on" : "off");
    // Defined from the start: the checkpointer enables the wait for standbys some time after a
    // reload.
    parameters.put(
        STANDBY_NAMES,
        formatStandbyNames(
            settings.replication().mode(), otherNodes, requested.getOrDefault(STANDBY_NAMES, "")));
    if (!files.configured()) {
      parameters.put(SYNCHRONOUS_COMMIT, getCommitLevel(settings));
    }
    // Other tools expect a promoted standby to be writable.
    parameters.put(READ_ONLY, settings.failover().hasBuiltinManager() ? "on" : "off");
    parameters.put(TERM_RECORD, "");
    if (settings.database().tls()) {
      parameters.put("ssl", "on");
      parameters.put("ssl_cert_file", "../" + ServerDirectory.CERTIFICATE_FILE);
      parameters.put("ssl_key_file", "../" + ServerDirectory.KEY_FILE);
    }
    if (requested.containsKey("archive_mode")) {
      // The team's archive must not be written, and WAL that is never archived would fill the disk.
      parameters.put("archive_command", "exit 0");
    }
    parameters.putAll(files.getAppliedValues());
    parameters.putAll(files.overrides());
    if (files.configured()) {
      parameters.put(PostgresqlFormat.SUMMARY_PARAMETER, files.formatSummary(parameters.keySet()));
    }
    return parameters;
  }
}
