package org.lossmeter.adapters.mysql;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.ConfigurationFiles;
import org.lossmeter.settings.TrialSettings;

/**
 * Builds one server's options: the user's files or else lossmeter's defaults, then {@code
 * database.settings}, then what the measurement needs. It records each departure from the user's or
 * the vendor's value.
 */
final class OptionResolver {
  /**
   * Leaves room for the sessions that an old primary keeps while their commits wait, and for
   * cancels.
   */
  private static final int SESSIONS_PER_CLIENT = 5;

  private static final int ADMINISTRATIVE_SESSIONS = 200;
  static final String OWN_ORIGIN = "lossmeter";
  static final SettingChange ADDED_BINARY_LOG =
      SettingChange.createRequired("log_bin", "OFF", "ON");

  private final TrialSettings settings;
  private final ServerProgram server;
  private final Flavor flavor;
  private final OptionIsolation isolation;
  private final List<ServerOption> options = new ArrayList<>();
  private final List<ServerOption> userOptions = new ArrayList<>();
  private final List<SettingChange> changes = new ArrayList<>();

  private OptionResolver(TrialSettings settings, ServerProgram server) {
    this.settings = settings;
    this.server = server;
    flavor = server.flavor();
    isolation = new OptionIsolation(server);
  }

  /**
   * Throws a {@link UsageException} if the server or lossmeter cannot run the options.
   *
   * @param primaryFiles the files of the first primary
   */
  static ServerOptions resolveOptions(
      TrialSettings settings,
      ServerProgram server,
      ConfigurationFiles files,
      ConfigurationFiles primaryFiles) {
    OptionResolver resolver = new OptionResolver(settings, server);
    List<ServerOption> serverSettings =
        new SettingsOptions(settings, server.flavor()).listServerSettings();
    List<ServerOption> fileOptions = List.of();
    boolean hasFiles = settings.database().configuration() != null;
    if (hasFiles) {
      fileOptions = resolver.addFiles(files);
      if (settings.failover().toggleSemiSync() && !files.equals(primaryFiles)) {
        resolver.adoptSourceFlag(primaryFiles);
      }
    } else {
      resolver.addDefaults(serverSettings);
    }
    resolver.refuseRepeatedSettings(serverSettings);
    serverSettings.forEach(resolver::addServerSetting);
    ServerVariables configured = server.resolveVariables(resolver.options);
    UnsafeOptions unsafeOptions = new UnsafeOptions(fileOptions, configured);
    boolean semiSyncFiles = hasFiles && unsafeOptions.isSemiSync();
    if (semiSyncFiles) {
      unsafeOptions.refuseOptions();
    }
    if (configured.isEnabled("gtid_strict_mode")) {
      StartupSql.refuseLoggedStatements(fileOptions);
    }
    NamedTimeZone.findZone(configured);
    resolver.addRequiredOptions(configured, semiSyncFiles);
    server.validateOptions(resolver.options);
    ServerVariables variables = server.resolveVariables(resolver.options);
    return new ServerOptions(
        resolver.userOptions,
        resolver.userOptions.stream()
            .filter(option -> resolver.isolation.isIgnored(option, variables))
            .toList(),
        resolver.options,
        variables,
        resolver.selectUserValues(variables),
        hasFiles
            && !configured.isEnabled("read_only")
            && ServerOption.findLast(fileOptions, "offline_mode")
                .filter(option -> option.value() == null || ServerVariables.isOn(option.value()))
                .isEmpty(),
        resolver.changes,
        unsafeOptions.listTmpfsInputs(),
        ReplicationFilters.of(fileOptions, server.flavor(), variables).listDatabaseFilters());
  }

  private Map<String, String> selectUserValues(ServerVariables variables) {
    Map<String, String> values = new TreeMap<>();
    for (ServerOption option : userOptions) {
      // A prefix such as skip_ can be a part of the variable's name.
      String fullName = ServerVariables.normalizeName(option.name()).replaceFirst("^loose_", "");
      String name = variables.hasVariable(fullName) ? fullName : resolveVariableName(option);
      if (variables.hasVariable(name)
          && !fullName.startsWith("maximum_")
          && !name.equals("read_only")) {
        values.put(name, variables.getText(name));
      }
    }
    return values;
  }

  private String resolveVariableName(ServerOption option) {
    return isolation.expandName(option).getVariableName();
  }

  private void addDefaults(List<ServerOption> serverSettings) {
    ServerVariables vendorDefaults = server.resolveVariables(List.of());
    String libraries = SemiSyncPlugins.of(vendorDefaults).formatMissingLibraries(vendorDefaults);
    if (!libraries.isEmpty()) {
      options.add(new ServerOption("plugin_load", libraries, OWN_ORIGIN));
    }
    for (ServerOption option : new SettingsOptions(settings, flavor).listReplicationOptions()) {
      options.add(
          new ServerOption(
              vendorDefaults.getServerName(option.name()), option.value(), option.origin()));
    }
    Map<String, String> defaults = new TreeMap<>(flavor.getDefaultOptions());
    if (!settings.failover().hasCommandManager()) {
      defaults.put(vendorDefaults.getServerName("skip_replica_start"), "ON");
    }
    serverSettings.forEach(option -> defaults.remove(option.name()));
    defaults.forEach((name, value) -> setOwnOption(name, value, vendorDefaults));
  }

  /** Returns every option of {@code files}, under its unabbreviated name. */
  private List<ServerOption> addFiles(ConfigurationFiles files) {
    List<ServerOption> fileOptions = new ArrayList<>(OptionFiles.readOptions(server, files));
    if (flavor instanceof MysqlFlavor) {
      fileOptions.addAll(PersistedVariables.readOptions(server, files, fileOptions, changes));
    }
    fileOptions.addAll(
        StartupSql.listAssignedOptions(fileOptions.stream().map(isolation::expandName).toList()));
    List<ServerOption> expanded = fileOptions.stream().map(isolation::expandName).toList();
    for (ClusterPlugin plugin : ClusterPlugin.values()) {
      refuseClusterPlugin(expanded, plugin);
    }
    StartupSql.requireIsolated(expanded);
    isolation.isolateOptions(fileOptions).forEach(this::addUserOption);
    changes.addAll(isolation.listChanges());
    ServerVariables variables = server.resolveVariables(options);
    if (flavor instanceof MysqlFlavor) {
      PluginLists.refuseRepairedLists(expanded, Path.of(variables.getText("plugin_dir")));
    }
    // Filters accumulate in files, but the captured ones replace the files' until a restart.
    String capturedOrigin =
        files.findCapturedFile().map(file -> Path.of(file).getFileName().toString()).orElse(null);
    expanded.stream()
        .collect(
            Collectors.partitioningBy(
                option -> capturedOrigin != null && option.origin().startsWith(capturedOrigin)))
        .values()
        .forEach(
            source ->
                ReplicationFilters.of(source, flavor, variables).requireReplicated(files.schema()));
    return expanded;
  }

  /** A replica's files show its role, and the tool gives it the primary's flag at a promotion. */
  private void adoptSourceFlag(ConfigurationFiles primaryFiles) {
    ServerVariables variables = server.resolveVariables(options);
    if (!variables.getText(ServerVariables.SOURCE_ENABLED).equals("OFF")) {
      return;
    }
    OptionResolver primary = new OptionResolver(settings, server);
    primary.addFiles(primaryFiles);
    if (server.resolveVariables(primary.options).isEnabled(ServerVariables.SOURCE_ENABLED)) {
      addUserOption(
          new ServerOption(
              variables.getServerName(ServerVariables.SOURCE_ENABLED),
              "ON",
              "failover.toggle_semi_sync"));
    }
  }

  private static void refuseClusterPlugin(List<ServerOption> fileOptions, ClusterPlugin plugin) {
    Optional<ServerOption> option = ServerOption.findLast(fileOptions, plugin.getVariableName());
    if (option.isPresent()
        && ClusterPlugin.isSelectedBy(option.map(ServerOption::value).orElse("ON"))) {
      throw new UsageException(plugin.formatRefusal(option.get().origin()));
    }
  }

  /** Only the server program knows its abbreviations, so their precedence is lost by now. */
  private void refuseRepeatedSettings(List<ServerOption> serverSettings) {
    Map<String, ServerOption> settingsByName = new TreeMap<>();
    for (ServerOption setting : serverSettings) {
      ServerOption other =
          settingsByName.put(
              OptionPolicy.INSTANCE.resolveAlias(isolation.expandName(setting).name()), setting);
      if (other != null) {
        throw new UsageException(setting + " is set twice, also as " + other.name());
      }
    }
  }

  /** A loose setting replaces its other spellings, so the server must not skip it as unknown. */
  private ServerOption translateLooseSetting(ServerOption setting) {
    String name = setting.getVariableName();
    if (!ServerVariables.normalizeName(setting.name()).equals("loose_" + name)) {
      return setting;
    }
    ServerVariables variables = server.resolveVariables(options);
    return Stream.of(name, OptionPolicy.INSTANCE.resolveAlias(name))
        .filter(variables::hasVariable)
        .findFirst()
        .map(
            known ->
                new ServerOption(
                    "loose_" + variables.getServerName(known), setting.value(), setting.origin()))
        .orElse(setting);
  }

  private void addServerSetting(ServerOption setting) {
    if (OptionPolicy.isPrerequisite(setting.name(), String.valueOf(setting.value()))) {
      addUserOption(setting);
      return;
    }
    if (isolation.isReserved(setting)) {
      throw new UsageException(setting + " is refused: it abbreviates a reserved option");
    }
    String name = setting.getVariableName();
    if (!setting.name().startsWith(SemiSyncPlugins.PREFIX)) {
      addUserOption(translateLooseSetting(setting));
      return;
    }
    // Unlike a file, a trial's semi-sync setting must take effect, whichever plug-in generation the
    // server has.
    ServerVariables variables = server.resolveVariables(options);
    if (!variables.hasVariable(name)) {
      String library = SemiSyncPlugins.of(variables).findLibrary(name);
      addUserOption(new ServerOption(SemiSyncPlugins.LOAD_OPTION, library, setting.origin()));
    }
    addUserOption(
        new ServerOption(variables.getServerName(name), setting.value(), setting.origin()));
  }

  private void addRequiredOptions(ServerVariables configured, boolean semiSyncFiles) {
    if (configured.isEnabled("require_secure_transport") && !settings.database().tls()) {
      throw new UsageException("require_secure_transport is ON, so database.tls must be true");
    }
    if (configured.isEnabled("innodb_read_only")) {
      throw new UsageException("innodb_read_only is ON, so the server can store no write");
    }
    if (flavor instanceof MariadbFlavor && configured.getText("max_join_size").matches("\\d|10")) {
      throw new UsageException(
          configured.describeVariable("max_join_size")
              + ", so the primary rejects each replica's first query; expected more than 10");
    }
    Map<String, String> required = new TreeMap<>(flavor.getRequiredOptions());
    if (!semiSyncFiles) {
      // Without it, a promoted node cannot send a replica what it lacks, which can lose writes.
      required.put(configured.getServerName(ServerVariables.LOG_UPDATES), "ON");
    }
    // Clients find the primary by this variable. See ServerOptions.restartsWritable.
    required.put("read_only", "ON");
    required.put("default_storage_engine", "InnoDB");
    if (settings.database().tls() && hasUserOption("require_secure_transport")) {
      required.put("require_secure_transport", "ON");
    }
    long sessionCount =
        (long) SESSIONS_PER_CLIENT * settings.load().countClientSlots() + ADMINISTRATIVE_SESSIONS;
    for (String name : List.of("max_connections", "max_user_connections")) {
      // 0 means that there is no limit.
      long limit = configured.getCount(name);
      if (limit != 0 && limit < sessionCount) {
        required.put(name, Long.toString(sessionCount));
      }
    }
    required.forEach((name, value) -> setOwnOption(name, value, configured));
    replaceOption(new ServerOption("log_bin", ServerOptions.BINARY_LOG_NAME, OWN_ORIGIN));
    if (configured.getText("log_bin").equals("OFF")) {
      changes.add(ADDED_BINARY_LOG);
    }
    recordRoleChanges(configured);
  }

  /** Records the variables that {@link MysqlClusterAdmin} sets at run time. */
  private void recordRoleChanges(ServerVariables configured) {
    boolean toolManaged = settings.failover().hasCommandManager();
    if (toolManaged && !ToolManagedAdmin.clearsSourceFlag(settings, flavor, configured)) {
      return;
    }
    if (!toolManaged && configured.hasVariable("gtid_domain_id")) {
      changes.add(SettingChange.createRequired("gtid_domain_id", "constant", "the primary's term"));
    }
    if (configured.isEnabled(ServerVariables.SOURCE_ENABLED)
        && hasUserOption(ServerVariables.SOURCE_ENABLED)) {
      changes.add(
          SettingChange.createRequired(
              configured.getServerName(ServerVariables.SOURCE_ENABLED),
              "ON",
              new SettingsOptions(settings, flavor).keepsSourceFlagOnReplicas()
                      && SourceFlag.canFallBack(configured)
                  ? "OFF while the node is a replica, and fallen back at its promotion"
                  : "OFF while the node is a replica"));
    }
  }

  private void setOwnOption(String name, String value, ServerVariables configured) {
    String configuredValue = configured.getText(ServerVariables.normalizeName(name));
    ServerOption option = new ServerOption(name, value, OWN_ORIGIN);
    if (configuredValue.equalsIgnoreCase(value)) {
      // The value may follow from an option that is replaced, as read_only does from
      // super_read_only.
      options.add(option);
    } else {
      replaceOption(option);
      changes.add(SettingChange.createRequired(name, configuredValue, value));
    }
  }

  private void replaceOption(ServerOption replacement) {
    options.removeIf(option -> resolveVariableName(option).equals(replacement.getVariableName()));
    userOptions.retainAll(options);
    options.add(replacement);
  }

  private void addUserOption(ServerOption option) {
    options.add(option);
    userOptions.add(option);
  }

  private boolean hasUserOption(String variableName) {
    return userOptions.stream().map(this::resolveVariableName).anyMatch(variableName::equals);
  }
}
