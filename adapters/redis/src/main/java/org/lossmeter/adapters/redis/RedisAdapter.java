package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.lang3.StringUtils;
import org.lossmeter.adapter.AdapterContext;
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
import org.lossmeter.adapters.MinimumVersion;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.server.ServerLauncher;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TimeoutAction;
import org.lossmeter.settings.TrialSettings;

/** The adapter for {@code database.type: redis}. */
public class RedisAdapter
    implements DatabaseAdapter, LossCauseSupport, NodeUsageSupport, OperatorSupport {
  /** Every release of Valkey has a higher number. */
  static final MinimumVersion MINIMUM_VERSION = new MinimumVersion("Redis", "6.2");

  private static final double IDLE_CORES = 0.05;
  private static final double CORE_SECONDS_PER_WRITE = 10e-6;
  private static final long BASE_BYTES = 128L << 20;

  /** The command name, the prefixed key and the framing in the append-only file. */
  private static final int DISK_OVERHEAD_BYTES_PER_WRITE = 72;

  @Override
  public String getType() {
    return "redis";
  }

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(
        Capability.ATTACHED_CLUSTER,
        Capability.CONFIGURATION_FILES,
        Capability.ENDPOINT,
        Capability.TLS,
        Capability.FSYNC_WAIT);
  }

  @Override
  public List<FailoverTool> listFailoverTools() {
    return List.of(
        FailoverTool.createBuiltin(),
        SentinelTool.SINGLE,
        SentinelTool.QUORUM,
        FailoverTool.createExternal());
  }

  @Override
  public void validate(TrialSettings settings) {
    ServerFaults.validateFaults(settings);
    RedisFormat.INSTANCE.normalizeSettings(settings);

    String noBacklog = "a replica applies each command as it receives it";
    refuseIf(
        ServerFaults.listDatabaseActions(settings).contains(Action.APPLY_STALL),
        "the action apply-stall",
        noBacklog);
    refuseIf(!settings.failover().applyBacklog(), "failover.apply_backlog: false", noBacklog);

    refuseIf(
        settings.load().waitForFsync() && settings.replication().ackPoint() != AckPoint.FSYNC,
        "load.wait_for_fsync with replication.ack_point: receive",
        "WAITAOF waits for the fsync of each awaited replica");
    refuseIf(
        settings.replication().fallbackTimeout() != null,
        "replication.fallback_timeout",
        "a WAIT that times out acknowledges nothing");
    refuseIf(
        settings.load().onTimeout() != null && settings.load().onTimeout() != TimeoutAction.CLOSE,
        "load.on_timeout: cancel or both",
        "the protocol has no cancel request");
  }

  @Override
  public void checkMachine(TrialSettings settings, LocalConfiguration localConfiguration) {
    Path server = findServer(localConfiguration);
    MINIMUM_VERSION.requireSupported(
        server.toString(),
        StringUtils.substringAfter(ServerPrograms.queryVersion(server, "--version"), " v="));
    Uncheck.run(() -> AppendOnlyFile.requireForTailDamage(settings, localConfiguration));
    ServerFaults.checkMachine(settings);
  }

  @Override
  public ConfigurationInspection inspectConfiguration(
      TrialSettings settings, LocalConfiguration localConfiguration) throws IOException {
    RedisInspector inspector = new RedisInspector(settings, localConfiguration);
    return settings.database().cluster() == null
        ? inspector.inspectStartedServers()
        : inspector.inspectAttachedCluster();
  }

  @Override
  public boolean appliesOnReceipt() {
    return true;
  }

  @Override
  public boolean clientsAwaitReplicas() {
    return true;
  }

  @Override
  public CommitContract describeCommitContract(TrialSettings settings, ServerObservation server) {
    List<String> command = RedisConnector.createConfirmation(settings);
    return DatabaseAdapter.super
        .describeCommitContract(settings, server)
        .withConfirmation(command.isEmpty() ? null : String.join(" ", command));
  }

  /** Every value is in memory, and up to twice while the append-only file is rewritten. */
  @Override
  public ResourceEstimate estimateNodeResources(TrialSettings settings) {
    LoadSettings load = settings.load();
    long writeCount = load.computeWriteCount();
    long dataBytes = BASE_BYTES + 2 * writeCount * computeMaxValueBytes(load);
    return new ResourceEstimate(
        IDLE_CORES + load.getPeakRate() * CORE_SECONDS_PER_WRITE,
        dataBytes,
        dataBytes + writeCount * DISK_OVERHEAD_BYTES_PER_WRITE);
  }

  @Override
  public String normalizeSettingName(String name) {
    return RedisFormat.INSTANCE.resolveAlias(name);
  }

  @Override
  public Optional<String> findSettingProblem(String name, String value) {
    return RedisFormat.INSTANCE.findProblem(name, value);
  }

  @Override
  public String formatSettingLine(String name, String value) {
    return name + " " + value;
  }

  @Override
  public String describeFix(Map<String, String> valuesByName) {
    String settings = DatabaseAdapter.super.describeFix(valuesByName);
    return valuesByName.containsKey(RedisConfiguration.APPEND_ONLY)
        ? "First run CONFIG SET appendonly yes on every server, and wait until its rewrite has ended, because a server that restarts without an append-only file is empty. "
            + settings
        : settings;
  }

  @Override
  public Set<Action> listServerCommands() {
    return Set.of(Action.PROMOTE, Action.REPOINT, Action.CHANGE_SETTING);
  }

  @Override
  public NodeOperator createNodeOperator(AdapterContext context) {
    return new RedisOperator(context.plan(), new RedisConnector(context));
  }

  @Override
  public NodeLauncher createNodeLauncher() {
    return new ServerLauncher(this, new RedisSetup());
  }

  @Override
  public boolean blocksDuringFsync() {
    return true;
  }

  @Override
  public WriteClient createWriteClient(AdapterContext context) {
    return new RedisWriteClient(context);
  }

  @Override
  public ClusterObserver createClusterObserver(AdapterContext context) {
    return context.plan().settings().failover().hasBuiltinManager()
        ? new RedisClusterAdmin(context)
        : new RedisObserver(context);
  }

  @Override
  public boolean isNodeInUse(AdapterContext context, String node) throws IOException {
    return hasRecentActivity(context, node, MAX_IDLE_TIME);
  }

  @Override
  public boolean hasRecentActivity(AdapterContext context, String node, Duration maxIdleTime)
      throws IOException {
    return new RedisConnector(context)
        .runQuery(
            node, RedisConnector.STATUS_TIMEOUT, jedis -> NodeUsage.isInUse(jedis, maxIdleTime));
  }

  @Override
  public void holdRunMarker(
      AdapterContext context, String node, String machineTag, BooleanSupplier awaitRenewal)
      throws IOException {
    new RedisConnector(context)
        .runQuery(
            node,
            RedisConnector.STATUS_TIMEOUT,
            jedis -> NodeUsage.holdRunMarker(jedis, machineTag, awaitRenewal));
  }

  @Override
  public boolean hasOtherRunMarker(
      AdapterContext context, String node, String machineTag, Duration maxIdleTime)
      throws IOException {
    return new RedisConnector(context)
        .runQuery(
            node,
            RedisConnector.STATUS_TIMEOUT,
            jedis -> NodeUsage.hasOtherRunMarker(jedis, machineTag, maxIdleTime));
  }

  @Override
  public RowReader createRowReader(AdapterContext context) {
    return new RedisRowReader(context);
  }

  @Override
  public List<LossCause> listPossibleCauses(TrialSettings settings, ServerObservation server) {
    return RedisLossCauses.listCauses(settings, server);
  }

  @Override
  public Map<String, LossMechanism> getLossLogTexts() {
    return RedisLossCauses.LOG_TEXTS;
  }

  static int computeMaxValueBytes(LoadSettings load) {
    return ProbeCodec.HEADER_BYTES + load.computeMaxPayloadBytes();
  }

  private void refuseIf(boolean requested, String feature, String reason) {
    if (requested) {
      throw new UsageException(
          feature + " is not supported for database.type " + getType() + ": " + reason);
    }
  }

  private Path findServer(LocalConfiguration localConfiguration) {
    return ServerPrograms.findProgram(
        getType(), localConfiguration, RedisSetup.formatProgramName(getType()));
  }
}
