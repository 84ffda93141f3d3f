package org.lossmeter.adapter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.lossmeter.common.AdapterJars;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.Application;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.ClusterSteps;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.DatabaseType;

/** The adapters on the class path and in the {@link AdapterJars}. */
public final class Adapters {
  private static final Map<ClassLoader, Map<String, DatabaseAdapter>> ADAPTERS_BY_LOADER =
      new ConcurrentHashMap<>();

  /** Gives the settings module access to the adapters. */
  public static final class TypeRegistry implements DatabaseType.Registry {
    @Override
    public Optional<DatabaseType> findType(String name) {
      return Optional.ofNullable(getAdapters().get(name));
    }

    @Override
    public List<String> listTypes() {
      return Adapters.listTypes();
    }
  }

  private Adapters() {}

  /**
   * Throws a {@link UsageException} that names a setting which the trial's adapter cannot apply.
   */
  public static void validateSettings(TrialSettings settings) {
    DatabaseAdapter adapter = find(settings.database().type());
    if (settings.database().cluster() != null) {
      requireCapability(adapter, Capability.ATTACHED_CLUSTER, "database.cluster");
    }
    if (!settings.database().binaries().isEmpty()
        && settings.database().type().equals(DatabaseSettings.DEFAULT_TYPE)) {
      throw new UsageException("database.binaries needs a real database.type");
    }
    if (settings.database().calibrationLoss() > 0) {
      requireCapability(adapter, Capability.CALIBRATION, "database.calibration_loss");
    }
    if (settings.database().endpoint() != null) {
      requireCapability(adapter, Capability.ENDPOINT, "database.endpoint");
    }
    if (settings.database().tls()) {
      requireCapability(adapter, Capability.TLS, "database.tls");
    }
    if (settings.load().waitForFsync()) {
      requireCapability(adapter, Capability.FSYNC_WAIT, "load.wait_for_fsync");
    }
    if (settings.database().configuration() != null) {
      requireCapability(adapter, Capability.CONFIGURATION_FILES, "database.configuration");
    }
    if (settings.load().application() != null) {
      ApplicationSupport.of(settings);
    }
    OperatorStepValidator.validateSteps(adapter, settings);
    adapter.validate(settings);
    findFailoverTool(settings).validate(settings);
  }

  /**
   * Throws a {@link UsageException} if this machine lacks a program, privilege or password file.
   */
  public static void checkMachine(TrialSettings settings, LocalConfiguration machine) {
    LocalConfiguration configuration = machine.selectBinaries(settings);
    configuration.resolveSql(settings);
    configuration.findApplication(settings).ifPresent(Application::checkProgram);
    for (String node : settings.describeTopology().listNames(Role.DATABASE)) {
      if (!configuration.findFiles(settings, node).failoverTool().isEmpty()
          && !findFailoverTool(settings).readsConfigurationFile()) {
        throw new UsageException(
            "database.configuration has a failover_tool file, which failover.manager: %s does not read"
                .formatted(settings.failover().manager()));
      }
    }
    configuration
        .findCluster(settings)
        .ifPresentOrElse(
            cluster -> {
              cluster.readPassword();
              new ClusterSteps(settings).checkActions(cluster);
            },
            () -> {
              new ServerVersions(settings, configuration).checkInstallations();
              findFailoverTool(settings).checkMachine(settings, configuration);
            });
  }

  /**
   * Throws a {@link UsageException} if this machine cannot apply the trial's disk faults, or keep
   * its servers' files in {@code directory}, which need not exist.
   */
  public static void checkDiskFaults(TrialSettings settings, Path directory) {
    if (find(settings.database().type()).createNodeLauncher() instanceof DiskSupport disk) {
      disk.checkDiskFaults(settings);
      if (settings.database().cluster() == null) {
        disk.checkDataDirectory(directory);
      }
    }
  }

  /** Checks this machine, and calls {@link DatabaseAdapter#inspectConfiguration}. */
  public static ConfigurationInspection inspectConfiguration(
      TrialSettings settings, LocalConfiguration machine) throws IOException {
    LocalConfiguration configuration = machine.selectBinaries(settings);
    checkMachine(settings, configuration);
    DatabaseAdapter adapter = find(settings.database().type());
    ConfigurationInspection inspection =
        inspectServers(adapter, settings, configuration)
            .withUpgradeVersion(new ServerVersions(settings, configuration).queryUpgradeVersion());
    if (inspection.replication().mode() != ReplicationMode.ASYNC) {
      // The trial would be safer than the user's servers.
      UsageException.throwIfAny(
          inspection.missingInputs().stream()
              .filter(input -> input.setting().equals(MissingInput.TMPFS))
              .map(MissingInput::description)
              .distinct()
              .toList());
    }
    return findFailoverTool(settings) instanceof LocalTool tool
        ? inspection.withTool(tool.inspectDefinition(settings, configuration))
        : inspection;
  }

  private static ConfigurationInspection inspectServers(
      DatabaseAdapter adapter, TrialSettings settings, LocalConfiguration configuration)
      throws IOException {
    ClusterCapture capture = configuration.findCapture(settings).orElse(null);
    if (capture == null) {
      return adapter.inspectConfiguration(settings, configuration);
    }
    Captures.checkServers(capture, configuration);
    return Captures.applyCapture(capture, adapter.inspectConfiguration(settings, configuration));
  }

  private static void requireCapability(
      DatabaseAdapter adapter, Capability capability, String setting) {
    if (!adapter.getCapabilities().contains(capability)) {
      throw new UsageException(
          setting + " is not supported for database.type " + adapter.getType());
    }
  }

  public static DatabaseAdapter find(String type) {
    DatabaseAdapter adapter = getAdapters().get(type);
    if (adapter == null) {
      throw new UsageException(
          "database.type is \"%s\"; expected one of %s"
              .formatted(type, String.join(", ", listTypes())));
    }
    return adapter;
  }

  public static List<String> listTypes() {
    return List.copyOf(getAdapters().keySet());
  }

  public static FailoverTool findFailoverTool(TrialSettings settings) {
    String type = settings.database().type();
    String manager = settings.failover().manager();
    return find(type).listFailoverTools().stream()
        .filter(tool -> tool.getType().name().equals(manager))
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "failover.manager: "
                        + manager
                        + " is not supported for database.type "
                        + type));
  }

  private static Map<String, DatabaseAdapter> getAdapters() {
    return ADAPTERS_BY_LOADER.computeIfAbsent(AdapterJars.getClassLoader(), Adapters::loadAdapters);
  }

  private static Map<String, DatabaseAdapter> loadAdapters(ClassLoader loader) {
    Map<String, DatabaseAdapter> adapters = new TreeMap<>();
    try {
      for (DatabaseAdapter adapter : ServiceLoader.load(DatabaseAdapter.class, loader)) {
        AdapterJars.checkOrigin(adapter.getClass());
        DatabaseAdapter other = adapters.put(adapter.getType(), adapter);
        if (other != null) {
          throw new UsageException(
              "the adapters %s and %s both define database.type %s"
                  .formatted(
                      other.getClass().getName(), adapter.getClass().getName(), adapter.getType()));
        }
      }
    } catch (ServiceConfigurationError | LinkageError e) {
      throw new UsageException(
          "cannot load an adapter; build it against this release, and add the jars that it needs: "
              + e,
          e);
    }
    return adapters;
  }
}
