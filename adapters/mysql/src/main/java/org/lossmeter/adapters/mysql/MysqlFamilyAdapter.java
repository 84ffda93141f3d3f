package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.commons.lang3.StringUtils;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ApplicationSupport;
import org.lossmeter.adapter.Capability;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.FailoverTool;
import org.lossmeter.adapter.LossCauseSupport;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.adapter.NodeOperator;
import org.lossmeter.adapter.NodeUsageSupport;
import org.lossmeter.adapter.OperatorSupport;
import org.lossmeter.adapter.ResourceEstimate;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapters.server.CommandTool;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.server.ServerLauncher;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.sql.ApplicationSql;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.SqlWriteClient;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/** What the adapters for MySQL and MariaDB share. */
abstract class MysqlFamilyAdapter
    implements DatabaseAdapter,
        LossCauseSupport,
        NodeUsageSupport,
        OperatorSupport,
        ApplicationSupport {
  private static final long RESIDENT_BYTES = 768L << 20;
  private static final long INSTALLED_BYTES = 256L << 20;
  private static final double IDLE_CORES = 0.1;
  private static final double CORE_SECONDS_PER_WRITE = 200e-6;

  /** The row in the table, and a transaction of its own in the binary log and the relay log. */
  private static final int DISK_OVERHEAD_BYTES_PER_WRITE = 800;

  private static final int PAYLOAD_COPIES = 3;

  /** An empty buffer pool takes up to this fraction of its size for descriptors and hash tables. */
  private static final int CACHE_OVERHEAD_DIVISOR = 12;

  /** A replica that syncs each relay log event confirms few more commits per second. */
  private static final long MAX_SYNCED_COMMIT_RATE = 200;

  private final Flavor flavor;

  MysqlFamilyAdapter(Flavor flavor) {
    this.flavor = flavor;
  }

  @Override
  public String getType() {
    return flavor.getType();
  }

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(
        Capability.ATTACHED_CLUSTER,
        Capability.CONFIGURATION_FILES,
        Capability.ENDPOINT,
        Capability.TLS);
  }

  @Override
  public List<FailoverTool> listFailoverTools() {
    return List.of(
        FailoverTool.createBuiltin(),
        new CommandTool(new MysqlToolAccess(flavor)),
        FailoverTool.createExternal());
  }

  @Override
  public boolean hasTransactions() {
    return true;
  }

  @Override
  public long getMaxUnbatchedRate(ReplicationSettings replication) {
    return replication.ackPoint() == AckPoint.FSYNC ? MAX_SYNCED_COMMIT_RATE : Long.MAX_VALUE;
  }

  @Override
  public void validate(TrialSettings settings) {
    ServerFaults.validateFaults(settings);
    new SettingsOptions(settings, flavor).formatChannelOptions();
    if (settings.failover().restartAsPrimary()) {
      throw createRefusal(
          "failover.restart_as_primary", "read_only in the server files decides that");
    }
    if (settings.load().sql() != null
        && settings.fault().count() > 1
        && settings.database().cluster() == null) {
      throw createRefusal(
          "load.sql with fault.count above 1", "a restore repairs only lossmeter's own tables");
    }
    if (settings.failover().hasExternalManager() && settings.database().cluster() == null) {
      throw createRefusal(
          "failover.manager external without database.cluster",
          "failover.tool runs your own tool on started servers");
    }
    if (settings.failover().hasCommandManager()) {
      ToolManagedAdmin.validateSteps(settings);
    }
  }

  @Override
  public void checkMachine(TrialSettings settings, LocalConfiguration localConfiguration) {
    ServerPrograms.findProgram(getType(), localConfiguration, flavor.getInstallProgram());
    Path server =
        ServerPrograms.findProgram(getType(), localConfiguration, flavor.getServerProgram());
    String version = ServerPrograms.queryVersion(server, "--no-defaults", "--version");
    // MariaDB's packages install their server as mysqld too.
    if (version.contains("-MariaDB") != (flavor instanceof MariadbFlavor)) {
      throw new UsageException(
          "database.type is %s, but the server is \"%s\"; set binary_directories.%s in the local configuration"
              .formatted(getType(), version, getType()));
    }
    flavor
        .getMinimumVersion()
        .requireSupported(server.toString(), StringUtils.substringAfter(version, " Ver "));
    ServerFaults.checkMachine(settings);
  }

  @Override
  public ConfigurationInspection inspectConfiguration(
      TrialSettings settings, LocalConfiguration localConfiguration) throws IOException {
    if (settings.database().cluster() != null) {
      return MysqlInspection.inspectAttachedCluster(
          AdapterContext.ofAttachedCluster(settings, localConfiguration), flavor);
    }
    return MysqlInspection.inspectOptions(
        settings,
        localConfiguration,
        node ->
            new ServerProgram(
                ServerPrograms.findProgram(
                    getType(),
                    localConfiguration.selectNodeBinaries(settings, node),
                    flavor.getServerProgram()),
                flavor));
  }

  @Override
  public ResourceEstimate estimateNodeResources(TrialSettings settings) {
    LoadSettings load = settings.load();
    int bytesPerWrite =
        DISK_OVERHEAD_BYTES_PER_WRITE + PAYLOAD_COPIES * load.computeMaxPayloadBytes();
    long dataBytes = load.computeWriteCount() * bytesPerWrite;
    long cacheBytes = settings.database().resolveSizes().cacheBytes();
    return new ResourceEstimate(
        IDLE_CORES + load.getPeakRate() * CORE_SECONDS_PER_WRITE,
        RESIDENT_BYTES + cacheBytes / CACHE_OVERHEAD_DIVISOR + Math.min(cacheBytes, dataBytes),
        INSTALLED_BYTES + dataBytes);
  }

  @Override
  public String normalizeSettingName(String name) {
    return OptionPolicy.INSTANCE.resolveAlias(name);
  }

  @Override
  public String describeFix(Map<String, String> valuesByName) {
    return FixInstructions.describeFix(valuesByName, DatabaseAdapter.super::describeFix);
  }

  @Override
  public Optional<String> findSettingProblem(String name, String value) {
    if (ServerVariables.normalizeName(name).matches("rpl_semi_sync_.*_enabled")
        && !value.matches("(?i)on|off|true|false|1|0")) {
      return Optional.of("must be ON or OFF");
    }
    return OptionPolicy.INSTANCE.findProblem(name, value);
  }

  @Override
  public Set<Action> listServerCommands() {
    return Set.of(Action.PROMOTE, Action.REPOINT, Action.PURGE_RELAY_LOG, Action.CHANGE_SETTING);
  }

  @Override
  public NodeOperator createNodeOperator(AdapterContext context) {
    return new MysqlOperator(context, flavor);
  }

  @Override
  public NodeLauncher createNodeLauncher() {
    return new ServerLauncher(this, new MysqlServerSetup(flavor));
  }

  @Override
  public WriteClient createWriteClient(AdapterContext context) {
    return new SqlWriteClient(
        context, MysqlConnector::forLoad, new MysqlDialect(flavor, context.plan()));
  }

  @Override
  public ClusterObserver createClusterObserver(AdapterContext context) {
    return context.plan().settings().database().cluster() == null
        ? MysqlClusterAdmin.createAdmin(context, flavor)
        : new AttachedMysqlAdmin(context, flavor);
  }

  @Override
  public boolean isNodeInUse(AdapterContext context, String node) throws IOException {
    return hasActiveSession(context, node, MAX_IDLE_TIME, "TRUE");
  }

  @Override
  public boolean hasRecentActivity(AdapterContext context, String node, Duration maxIdleTime)
      throws IOException {
    return hasActiveSession(context, node, maxIdleTime, LoadSessions.HOLDS_ACTIVITY_LOCK);
  }

  @Override
  public void holdRunMarker(
      AdapterContext context, String node, String machineTag, BooleanSupplier awaitRenewal)
      throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forReads(context))) {
      pool.runUpdate(
          node,
          ClusterChecks.STATUS_TIMEOUT,
          session -> {
            session.executeStatement(LoadSessions.formatRunLocks(machineTag));
            while (awaitRenewal.getAsBoolean()) {
              session.executeStatement("DO 0");
            }
          });
    }
  }

  @Override
  public boolean hasOtherRunMarker(
      AdapterContext context, String node, String machineTag, Duration maxIdleTime)
      throws IOException {
    return hasActiveSession(
        context, node, maxIdleTime, LoadSessions.formatOtherRunCondition(machineTag));
  }

  private static boolean hasActiveSession(
      AdapterContext context, String node, Duration maxIdleTime, String condition)
      throws IOException {
    String sql =
        "SELECT id FROM information_schema.processlist WHERE id <> CONNECTION_ID() AND db = ? AND time < ? AND "
            + condition;
    try (SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forReads(context))) {
      return pool.runQuery(
          node,
          ClusterChecks.STATUS_TIMEOUT,
          session ->
              !session.queryRows(sql, NodeSchema.DATABASE, maxIdleTime.toSeconds()).isEmpty());
    }
  }

  @Override
  public Account describeApplicationAccount(AdapterContext context) {
    return new Account(MysqlConnector.forLoad(context).getLogin(), NodeSchema.DATABASE);
  }

  @Override
  public void readApplicationRows(AdapterContext context, String node, RowConsumer rows)
      throws IOException {
    ApplicationSql application = ApplicationSql.find(context).orElseThrow();
    MysqlConnector connector = MysqlConnector.forReads(context);
    if (context.plan().settings().database().cluster() == null) {
      UserTableCopier.readApplicationRows(application, connector, node, rows);
    } else {
      // The tables of an existing cluster are not the trial's to lock.
      application.readIdentities(connector, node, rows);
    }
  }

  @Override
  public RowReader createRowReader(AdapterContext context) {
    return new MysqlRowReader(context, flavor);
  }

  @Override
  public List<LossCause> listPossibleCauses(TrialSettings settings, ServerObservation server) {
    return MysqlLossCauses.listCauses(flavor, settings, server);
  }

  @Override
  public Map<String, LossMechanism> getLossLogTexts() {
    return MysqlLossCauses.LOG_TEXTS;
  }

  UsageException createRefusal(String setting, String reason) {
    return new UsageException(
        setting + " is not supported for database.type " + getType() + ": " + reason);
  }
}
