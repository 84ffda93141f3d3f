package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ApplicationSupport;
import org.lossmeter.adapter.Capability;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.FailoverTool;
import org.lossmeter.adapter.LossCauseSupport;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.adapter.NodeOperator;
import org.lossmeter.adapter.NodeUsageSupport;
import org.lossmeter.adapter.OperatorSupport;
import org.lossmeter.adapter.ResourceEstimate;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapters.MinimumVersion;
import org.lossmeter.adapters.server.CommandTool;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.server.ServerLauncher;
import org.lossmeter.adapters.sql.ApplicationSql;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.SqlWriteClient;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.PayloadSize;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.Topology;

/**
 * The adapter for {@code database.type: postgresql}: streaming replication, version 14 or later.
 */
public final class PostgresqlAdapter
    implements DatabaseAdapter,
        LossCauseSupport,
        NodeUsageSupport,
        OperatorSupport,
        ApplicationSupport {
  static final String SERVER_PROGRAM = "postgres";

  /** Unlike the names of an attempt's sessions, it does not start with "lossmeter". */
  private static final String RUN_MARKER_PREFIX = "run of lossmeter ";

  static final MinimumVersion MINIMUM_VERSION = new MinimumVersion("PostgreSQL", "14");
  private static final double IDLE_CORES = 0.1;
  private static final double CORE_SECONDS_PER_WRITE = 60e-6;
  private static final long BASE_MEMORY_BYTES = 256L << 20;
  private static final long MEMORY_BYTES_PER_CLIENT = 2L << 20;
  private static final long BASE_DISK_BYTES = 128L << 20;

  /** The key and the headers of a tuple, its insert record and its commit record. */
  private static final int DISK_OVERHEAD_BYTES_PER_WRITE = 160;

  @Override
  public String getType() {
    return "postgresql";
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
        new PatroniTool(),
        new CommandTool(new PostgresqlToolAccess()),
        FailoverTool.createExternal());
  }

  /** The default of {@code wal_retrieve_retry_interval}. */
  @Override
  public Duration getReconnectInterval() {
    return Duration.ofSeconds(5);
  }

  @Override
  public boolean restartsAsReplica(TrialSettings settings) {
    return PatroniTool.isSelected(settings);
  }

  @Override
  public boolean hasTransactions() {
    return true;
  }

  /**
   * A standby is a copy of the first node, so it is not launched if that node dies at its start.
   */
  @Override
  public Topology describeTopology(TrialSettings settings) {
    Topology topology = DatabaseAdapter.super.describeTopology(settings);
    if (PatroniTool.isSelected(settings)) {
      return topology;
    }
    List<String> firstNode = List.of(Role.DATABASE.formatName(1));
    return new Topology(
        topology.processes().stream()
            .map(
                process ->
                    process.role() == Role.DATABASE && process.number() > 1
                        ? process.withStartsAfter(firstNode)
                        : process)
            .toList(),
        topology.clientEndpoints(),
        topology.discoversPeers());
  }

  @Override
  public void validate(TrialSettings settings) {
    ServerFaults.validateFaults(settings);
    PostgresqlFormat.INSTANCE.normalizeSettings(settings);
    // The failover tool of an attached cluster may fall back, which set-up checks.
    if (settings.replication().fallbackTimeout() != null
        && settings.database().cluster() == null
        && !PatroniTool.isSelected(settings)) {
      throw new UsageException(
          "replication.fallback_timeout is not supported: PostgreSQL never stops waiting for a synchronous standby");
    }
    if (PatroniTool.isSelected(settings)
        && ServerFaults.listDatabaseActions(settings).contains(Action.REPOINT)) {
      throw new UsageException(
          "repoint is not supported with failover.manager: patroni, which owns primary_conninfo");
    }
    if (!settings.failover().applyBacklog()) {
      throw new UsageException(
          "failover.apply_backlog: false is not supported: PostgreSQL replays all received WAL before a promotion");
    }
    if (settings.replication().mode() == ReplicationMode.SYNC
        && settings.failover().hasBuiltinManager()
        && ServerFaults.listSteps(settings).stream()
            .anyMatch(step -> step.action() == Action.SWITCHOVER)) {
      throw new UsageException(
          "switchover with replication.mode sync is not supported: a running PostgreSQL primary cannot become a standby");
    }
  }

  /** Physical replication needs the same major version. */
  @Override
  public boolean canSucceed(String oldSeries, String newSeries) {
    return false;
  }

  @Override
  public void checkMachine(TrialSettings settings, LocalConfiguration localConfiguration) {
    ServerProgram server = ServerProgram.findProgram(localConfiguration);
    MINIMUM_VERSION.requireSupported(server.path().toString(), server.queryVersion());
    server.checkParameters(UserConfiguration.listOverrides(settings));
    ServerFaults.checkMachine(settings);
  }

  @Override
  public ConfigurationInspection inspectConfiguration(
      TrialSettings settings, LocalConfiguration localConfiguration) throws IOException {
    if (settings.database().cluster() == null) {
      return ConfigurationInspector.inspectFiles(settings, localConfiguration);
    }
    AdapterContext context = AdapterContext.ofAttachedCluster(settings, localConfiguration);
    try (PostgresqlObserver observer = new PostgresqlObserver(context)) {
      ConfigurationInspection inspection = observer.inspectReplication();
      AttachedClusterCheck check = new AttachedClusterCheck(observer.pool, observer.nodes, context);
      check.checkConnectionLimits();
      check.checkPublications();
      return inspection;
    } finally {
      context.dialer().close();
    }
  }

  @Override
  public CommitContract describeCommitContract(TrialSettings settings, ServerObservation server) {
    String name = ServerParameters.SYNCHRONOUS_COMMIT;
    return DatabaseAdapter.super
        .describeCommitContract(settings, server)
        .withCommitLevel(name + " = " + server.settings().get(name));
  }

  @Override
  public ResourceEstimate estimateNodeResources(TrialSettings settings) {
    LoadSettings load = settings.load();
    int maxPayloadBytes =
        load.payloadBytes().stream().mapToInt(PayloadSize::bytes).max().orElseThrow();
    double writeCount = (double) load.computeWriteCount();
    return new ResourceEstimate(
        IDLE_CORES + load.getPeakRate() * CORE_SECONDS_PER_WRITE,
        BASE_MEMORY_BYTES + load.clients() * MEMORY_BYTES_PER_CLIENT,
        BASE_DISK_BYTES
            + (long)
                (writeCount
                    * (2 * (ProbeCodec.HEADER_BYTES + maxPayloadBytes)
                        + DISK_OVERHEAD_BYTES_PER_WRITE)));
  }

  @Override
  public String normalizeSettingName(String name) {
    return PostgresqlFormat.INSTANCE.normalizeName(name);
  }

  @Override
  public Optional<String> findSettingProblem(String name, String value) {
    return PostgresqlFormat.INSTANCE.findProblem(name, value);
  }

  @Override
  public String formatSettingLine(String name, String value) {
    if (name.startsWith(PatroniSettings.SYNCHRONOUS_MODE)) {
      return name + ": " + value;
    }
    return value.matches("\\w+")
        ? name + "=" + value
        : ServerParameters.formatLine(name, value).strip();
  }

  @Override
  public Set<Action> listServerCommands() {
    return Set.of(Action.PROMOTE, Action.REPOINT, Action.CHANGE_SETTING);
  }

  @Override
  public NodeOperator createNodeOperator(AdapterContext context) {
    return new PostgresqlOperator(context.plan(), PostgresqlConnector.forAdministration(context));
  }

  @Override
  public boolean syncsRightAfterConfirming() {
    return true;
  }

  @Override
  public NodeLauncher createNodeLauncher() {
    return new ServerLauncher(this, new PostgresqlSetup());
  }

  @Override
  public WriteClient createWriteClient(AdapterContext context) {
    return new SqlWriteClient(context, PostgresqlConnector::forLoad, new PostgresqlDialect());
  }

  @Override
  public ClusterObserver createClusterObserver(AdapterContext context) {
    if (PatroniTool.isSelected(context.plan().settings())) {
      return new PatroniObserver(context);
    }
    if (context.plan().settings().failover().hasCommandManager()) {
      return new ToolManagedObserver(context);
    }
    return context.plan().settings().database().cluster() == null
        ? new PostgresqlClusterAdmin(context)
        : new PostgresqlObserver(context);
  }

  @Override
  public boolean isNodeInUse(AdapterContext context, String node) throws IOException {
    return hasRecentActivity(context, node, MAX_IDLE_TIME);
  }

  @Override
  public boolean hasRecentActivity(AdapterContext context, String node, Duration maxIdleTime)
      throws IOException {
    return hasActiveSession(context, node, maxIdleTime, "lossmeter%", "");
  }

  @Override
  public void holdRunMarker(
      AdapterContext context, String node, String machineTag, BooleanSupplier awaitRenewal)
      throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(PostgresqlConnector.forAdministration(context))) {
      pool.runUpdate(
          node,
          PostgresqlObserver.STATUS_TIMEOUT,
          session -> {
            do {
              session.queryText(
                  "SELECT set_config('application_name', ?, false)",
                  RUN_MARKER_PREFIX + machineTag);
            } while (awaitRenewal.getAsBoolean());
          });
    }
  }

  @Override
  public boolean hasOtherRunMarker(
      AdapterContext context, String node, String machineTag, Duration maxIdleTime)
      throws IOException {
    return hasActiveSession(
        context, node, maxIdleTime, RUN_MARKER_PREFIX + "%", RUN_MARKER_PREFIX + machineTag);
  }

  private static boolean hasActiveSession(
      AdapterContext context,
      String node,
      Duration maxIdleTime,
      String namePattern,
      String excludedName)
      throws IOException {
    String sql =
        """
        SELECT pid FROM pg_stat_activity
        WHERE pid <> pg_backend_pid() AND backend_type = 'client backend'
          AND application_name LIKE ? AND application_name <> ?
          AND coalesce(state_change, now()) > now() - interval '1 second' * ?
        """;
    try (SqlSessionPool pool = new SqlSessionPool(PostgresqlConnector.forAdministration(context))) {
      return pool.runQuery(
          node,
          PostgresqlObserver.STATUS_TIMEOUT,
          session ->
              !session
                  .queryRows(sql, namePattern, excludedName, maxIdleTime.toSeconds())
                  .isEmpty());
    }
  }

  @Override
  public Account describeApplicationAccount(AdapterContext context) {
    DatabaseLogin login = PostgresqlConnector.resolveLogin(context);
    return new Account(login, login.user());
  }

  @Override
  public void readApplicationRows(AdapterContext context, String node, RowConsumer rows)
      throws IOException {
    ApplicationSql.find(context)
        .orElseThrow()
        .readIdentities(PostgresqlConnector.forAdministration(context), node, rows);
  }

  @Override
  public RowReader createRowReader(AdapterContext context) {
    return new PostgresqlRowReader(
        PostgresqlConnector.forAdministration(context), context.plan().attemptId());
  }

  @Override
  public List<LossCause> listPossibleCauses(TrialSettings settings, ServerObservation server) {
    return PostgresqlLossCauses.listCauses(settings, server);
  }

  @Override
  public Map<String, LossMechanism> getLossLogTexts() {
    return PostgresqlLossCauses.LOG_TEXTS;
  }

  @Override
  public Map<String, String> getPromotionObstacleLogTexts() {
    return PatroniSetup.PROMOTION_OBSTACLES;
  }
}
