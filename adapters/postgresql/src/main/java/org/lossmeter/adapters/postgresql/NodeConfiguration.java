package org.lossmeter.adapters.postgresql;

import static org.lossmeter.adapters.postgresql.ServerParameters.STANDBY_NAMES;
import static org.lossmeter.adapters.postgresql.ServerParameters.SYNCHRONOUS_COMMIT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** The parameters that one node runs: the user's, and what the measurement needs. */
final class NodeConfiguration {
  private static final int SPARE_CONNECTION_COUNT = 50;
  private static final int RETAINED_WAL_MEGABYTES = 1024;

  /** The options of {@code primary_conninfo} that decide when a standby reconnects. */
  static final Pattern TIMING_OPTION =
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
    requireCapacity(cluster);
    requireRetainedWal(cluster);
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
            parameter -> !PostgresqlFormat.INSTANCE.isIsolated(parameter.name(), parameter.value()))
        .toList();
  }

  /** Returns the user's parameters that nothing overrides, including those in Patroni's files. */
  List<Parameter> listEffectiveParameters() {
    return user.parameters().values().stream()
        .filter(
            parameter -> !required.containsKey(parameter.name()) && !isReplacedByPatroni(parameter))
        .filter(
            parameter -> !PostgresqlFormat.INSTANCE.isIsolated(parameter.name(), parameter.value()))
        .toList();
  }

  /** Returns the lines that the server must read after Patroni's parameters. */
  String formatAlteredFile() {
    return listEffectiveParameters().stream()
        .filter(user.alteredParameters()::contains)
        .map(parameter -> ServerParameters.formatLine(parameter.name(), parameter.value()))
        .collect(Collectors.joining());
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
    if (user.patroni() == null) {
      // Otherwise Patroni's defaults would replace these lines of the server's files.
      listAppliedParameters().stream()
          .filter(parameter -> PatroniConfiguration.isClusterParameter(parameter.name()))
          .forEach(parameter -> values.put(parameter.name(), parameter.value()));
    }
    UserConfiguration.listOverrides(settings)
        .forEach(parameter -> values.put(parameter.name(), parameter.value()));
    values.putAll(required);
    return values;
  }

  /** Returns the {@code synchronous_standby_names} of the user's files, if it takes effect. */
  Optional<Parameter> findUserStandbyNames() {
    return user.findParameter(STANDBY_NAMES)
        .filter(
            parameter ->
                !isReplacedByPatroni(parameter) && !UserConfiguration.isOverride(parameter));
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
    List<Parameter> effective = listEffectiveParameters();
    required.forEach(
        (parameter, value) ->
            changes.add(SettingChange.createRequired(parameter, user.getValue(parameter), value)));
    for (Parameter parameter : user.serverParameters()) {
      if (required.containsKey(parameter.name())) {
        continue;
      }
      if (!applied.contains(parameter)) {
        changes.add(SettingChange.createIsolation(parameter.name()));
      } else if (effective.contains(parameter)) {
        lines.add(ServerParameters.formatLine(parameter.name(), parameter.value()).strip());
      }
    }
    if (!listTimingOptions().isEmpty()) {
      lines.add(
          ServerParameters.formatLine("primary_conninfo", String.join(" ", listTimingOptions()))
              .strip());
    }
    if (user.patroni() != null) {
      ConfigurationObservation patroni = user.patroni().describeConfiguration(settings, effective);
      lines.addAll(patroni.lines());
      changes.addAll(patroni.changes());
    }
    user.files().unread().forEach(file -> changes.add(SettingChange.createUnread(file)));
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
    // Linux does not pass syncfs(2) on to a FUSE volume. Both methods make the same files durable.
    if (ServerFaults.needsVolume(settings)
        && user.findParameter("recovery_init_sync_method").isPresent()) {
      requireValue("recovery_init_sync_method", "fsync");
    }
  }

  private void requireCapacity(Map<String, UserConfiguration> cluster) {
    // A backend that waits for a standby outlives its client's timeout and reconnect.
    int connectionCount =
        4 * settings.load().clients() / settings.load().clientsPerConnection()
            + 4 * settings.load().applicationClients()
            + SPARE_CONNECTION_COUNT;
    // The nodes keep their differences, because a standby with a lower value stops its replay.
    int lowestCount =
        cluster.values().stream()
            .mapToInt(node -> node.evaluateNumber("max_connections", server))
            .min()
            .orElseThrow();
    requireMinimum(
        "max_connections",
        connectionCount + user.evaluateNumber("max_connections", server) - lowestCount,
        "");
    // All standbys are copied at once, each through a slot.
    requireMinimum("max_replication_slots", cluster.size() - 1, "");
    // pg_rewind needs it, and Patroni always sets it. A node that disables it is copied instead.
    if (settings.fault().count() > 1
        && !PatroniTool.isSelected(settings)
        && user.findParameter("wal_log_hints").isEmpty()) {
      requireValue("wal_log_hints", "on");
    }
    if (PatroniTool.isSelected(settings) && user.findParameter("wal_log_hints").isPresent()) {
      requireValue("wal_log_hints", "on");
    }
  }

  /** Retained WAL substitutes for the user's slots and archive, and must not exceed them. */
  private void requireRetainedWal(Map<String, UserConfiguration> cluster) {
    boolean hasUserRetention =
        settings.database().configuration() != null
            || user.findParameter("wal_keep_size").isPresent();
    int megabytes = RETAINED_WAL_MEGABYTES;
    for (Map.Entry<String, UserConfiguration> standby : cluster.entrySet()) {
      if (hasUserRetention && !standby.getKey().equals(name)) {
        megabytes = Math.min(megabytes, computeRetainedMegabytes(standby.getValue()));
      }
    }
    requireMinimum("wal_keep_size", megabytes, "MB");
  }

  private int computeRetainedMegabytes(UserConfiguration standby) {
    if (!standby.getValue("restore_command").isEmpty()
        && !user.evaluateValue("archive_mode", server).equals("off")) {
      return RETAINED_WAL_MEGABYTES;
    }
    // Patroni creates its own slots.
    if (PatroniTool.isSelected(settings) || standby.getValue("primary_slot_name").isEmpty()) {
      return 0;
    }
    int slotLimit = user.evaluateNumber("max_slot_wal_keep_size", server);
    return slotLimit < 0 ? RETAINED_WAL_MEGABYTES : slotLimit;
  }

  private void translateStandbyNames(Map<String, UserConfiguration> cluster) {
    Parameter parameter = user.findParameter(STANDBY_NAMES).orElse(null);
    if (parameter == null || isReplacedByPatroni(parameter)) {
      return;
    }
    server.evaluateParameter(parameter);
    Map<String, String> userNames = new LinkedHashMap<>();
    cluster.forEach((node, configuration) -> userNames.put(node, configuration.getStandbyName()));
    if (PatroniTool.isSelected(settings)) {
      // Members' names are unique, so a shared file does not say which member has its name.
      List<String> allNames = List.copyOf(userNames.values());
      userNames.replaceAll(
          (node, userName) -> Collections.frequency(allNames, userName) > 1 ? "" : userName);
    }
    LogReceivers.refusePossibleReceivers(parameter, userNames, cluster.values());
    StandbyNames names = getStandbyNames();
    StandbyNames translated = names.translateNames(name, userNames);
    if (!translated.equals(names)) {
      required.put(STANDBY_NAMES, translated.formatValue());
    }
  }

  /** Synchronous mode discards the standby names in Patroni's own file. */
  private boolean isReplacedByPatroni(Parameter parameter) {
    return parameter.name().equals(STANDBY_NAMES)
        && user.patroni() != null
        && new PatroniSettings(user.patroni().dynamic()).isSynchronous()
        && !user.serverParameters().contains(parameter);
  }

  private void requireValue(String parameter, String value) {
    if (!user.evaluateValue(parameter, server).equals(value)) {
      required.put(parameter, value);
    }
  }

  /** {@code unit} is the parameter's base unit. */
  private void requireMinimum(String parameter, int minimum, String unit) {
    if (user.evaluateNumber(parameter, server) < minimum) {
      required.put(parameter, minimum + unit);
    }
  }
}
