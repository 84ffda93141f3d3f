package org.lossmeter.adapters.postgresql;

import static org.lossmeter.adapters.postgresql.ServerParameters.STANDBY_NAMES;
import static org.lossmeter.adapters.postgresql.ServerParameters.SYNCHRONOUS_COMMIT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** The parameters that one node runs: the user's, and what the measurement needs. */
final class NodeConfiguration {
  private static final int SPARE_CONNECTION_COUNT = 50;
  private static final int RETAINED_WAL_MEGABYTES = 1024;

  /** The options of {@code primary_conninfo} that decide when a standby reconnects. */
  private static final Pattern TIMING_OPTION =
      Pattern.compile(
          "(connect_timeout|keepalives(_idle|_interval|_count)?|tcp_user_timeout)=\\d+");

  final String name;
  final UserConfiguration user;
  private final TrialSettings settings;
  private final ServerProgram server;

  /** What {@code replication.*} configures without files. */
  private final Map<String, String> requested = new LinkedHashMap<>();

  /** What replaces a value of the user's or a default of the server's. */
  private final Map<String, String> required = new LinkedHashMap<>();

  private NodeConfiguration(
      String name,
      Map<String, UserConfiguration> cluster,
      TrialSettings settings,
      ServerProgram server) {
    this.name = name;
    this.settings = settings;
    this.server = server;
    user = Objects.requireNonNull(cluster.get(name));
    if (settings.database().configuration() == null) {
      requested.put(SYNCHRONOUS_COMMIT, ServerParameters.getCommitLevel(settings));
      if (!PatroniTool.isSelected(settings)) {
        // Defined from the start: the checkpointer enables the wait some time after a reload.
        requested.put(
            STANDBY_NAMES,
            ServerParameters.formatStandbyNames(
                settings, cluster.keySet().stream().filter(node -> !node.equals(name)).toList()));
      }
      requested.keySet().removeAll(user.parameters().keySet());
    }
    requireSupervision();
    requireCapacity();
    translateStandbyNames(cluster);
  }

  /** Returns every node's configuration, in the nodes' order. */
  static List<NodeConfiguration> resolveNodes(TrialSettings settings, LocalConfiguration machine)
      throws IOException {
    Map<String, UserConfiguration> cluster = UserConfiguration.resolveNodes(settings, machine);
    ServerProgram server = ServerProgram.findProgram(machine);
    return cluster.keySet().stream()
        .map(node -> new NodeConfiguration(node, cluster, settings, server))
        .toList();
  }

  /** Returns the user's server parameters that stay inside the trial. */
  List<Parameter> listAppliedParameters() {
    return user.serverParameters().stream()
        .filter(
            parameter ->
                !PostgresqlFormat.INSTANCE.isOverridden(parameter.name(), parameter.value()))
        .toList();
  }

  /** Returns the content of postgresql.conf, without the node's identity. */
  Map<String, String> listServerValues() {
    Map<String, String> values = new LinkedHashMap<>(requested);
    listAppliedParameters().forEach(parameter -> values.put(parameter.name(), parameter.value()));
    values.putAll(required);
    if (user.patroni() != null && user.patroni().parameters().containsKey(STANDBY_NAMES)) {
      // It would take effect whenever Patroni's synchronous mode falls back.
      values.remove(STANDBY_NAMES);
    }
    return values;
  }

  /** Returns the values that take precedence over those in Patroni's files. */
  Map<String, String> listOverridingValues() {
    Map<String, String> values = new LinkedHashMap<>();
    UserConfiguration.listOverrides(settings)
        .forEach(parameter -> values.put(parameter.name(), parameter.value()));
    values.putAll(required);
    return values;
  }

  StandbyNames getStandbyNames() {
    return StandbyNames.parseValue(
        required.getOrDefault(
            STANDBY_NAMES, requested.getOrDefault(STANDBY_NAMES, user.getValue(STANDBY_NAMES))));
  }

  /** Returns what the running server will report for a parameter that lossmeter never replaces. */
  String evaluateValue(String parameter) {
    return requested.containsKey(parameter)
        ? requested.get(parameter)
        : user.evaluateValue(parameter, server);
  }

  /** Returns the libpq service file with the user's options of the replication connection. */
  String formatServiceFile() {
    return listTimingOptions().stream()
        .collect(Collectors.joining("\n", "[" + ServerParameters.STANDBY_SERVICE + "]\n", "\n"));
  }

  ConfigurationObservation describeConfiguration() {
    List<String> lines = new ArrayList<>();
    List<SettingChange> changes = new ArrayList<>();
    List<Parameter> applied = listAppliedParameters();
    required.forEach(
        (parameter, value) ->
            changes.add(SettingChange.createRequired(parameter, user.getValue(parameter), value)));
    for (Parameter parameter : user.serverParameters()) {
      if (required.containsKey(parameter.name())) {
        continue;
      }
      if (applied.contains(parameter)) {
        lines.add(ServerParameters.formatLine(parameter.name(), parameter.value()).strip());
      } else {
        changes.add(SettingChange.createIsolation(parameter.name()));
      }
    }
    if (!listTimingOptions().isEmpty()) {
      lines.add(
          ServerParameters.formatLine("primary_conninfo", String.join(" ", listTimingOptions()))
              .strip());
    }
    if (user.patroni() != null) {
      ConfigurationObservation patroni = user.patroni().describeConfiguration(settings);
      lines.addAll(patroni.lines());
      changes.addAll(patroni.changes());
    }
    return new ConfigurationObservation(lines, changes);
  }

  /** Patroni writes its own {@code primary_conninfo}. */
  private List<String> listTimingOptions() {
    return PatroniTool.isSelected(settings)
        ? List.of()
        : user.listConnectionOptions().entrySet().stream()
            .map(option -> option.getKey() + "=" + option.getValue())
            .filter(TIMING_OPTION.asMatchPredicate())
            .toList();
  }

  private void requireSupervision() {
    // The agent must see a backend's crash as an exit of the node.
    requireValue("restart_after_crash", "off");
    // A standby's role and position are read through SQL.
    requireValue("hot_standby", "on");
    // POSIX segments would remain in /dev/shm after a SIGKILL.
    requireValue("dynamic_shared_memory_type", "mmap");
    requireMinimum("min_dynamic_shared_memory", 16, "MB");
  }

  private void requireCapacity() {
    // A backend that waits for a standby outlives its client's timeout and reconnect.
    requireMinimum(
        "max_connections",
        4 * settings.load().clients() / settings.load().clientsPerConnection()
            + SPARE_CONNECTION_COUNT,
        "");
    // All standbys are copied at once, each through two connections and a slot.
    int standbyCount = settings.database().nodes() - 1;
    requireMinimum("max_wal_senders", 2 * standbyCount, "");
    requireMinimum("max_replication_slots", standbyCount, "");
    // Retained WAL substitutes for the user's slots and archive, which a trial does not have.
    if (settings.database().configuration() == null
        || !user.getValue("primary_slot_name").isEmpty()
        || !user.getValue("restore_command").isEmpty()) {
      requireMinimum("wal_keep_size", RETAINED_WAL_MEGABYTES, "MB");
    }
    // pg_rewind needs it, and Patroni always sets it. A node that disables it is copied instead.
    if (settings.fault().count() > 1
        && !PatroniTool.isSelected(settings)
        && user.findParameter("wal_log_hints").isEmpty()) {
      requireValue("wal_log_hints", "on");
    }
  }

  private void translateStandbyNames(Map<String, UserConfiguration> cluster) {
    Map<String, String> userNames = new LinkedHashMap<>();
    cluster.forEach((node, configuration) -> userNames.put(node, configuration.getStandbyName()));
    user.findParameter(STANDBY_NAMES).ifPresent(server::evaluateParameter);
    StandbyNames names = getStandbyNames();
    StandbyNames translated = names.translateNames(name, userNames);
    if (!translated.equals(names)) {
      required.put(STANDBY_NAMES, translated.formatValue());
    }
  }

  private void requireValue(String parameter, String value) {
    if (!user.evaluateValue(parameter, server).equals(value)) {
      required.put(parameter, value);
    }
  }

  /** {@code unit} is the parameter's base unit. */
  private void requireMinimum(String parameter, int minimum, String unit) {
    if (Long.parseLong(user.evaluateValue(parameter, server)) < minimum) {
      required.put(parameter, minimum + unit);
    }
  }
}
