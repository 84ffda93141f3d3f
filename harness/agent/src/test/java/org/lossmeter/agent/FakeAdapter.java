package org.lossmeter.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ApplicationSupport;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DamagedTableException;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.LogDamageSupport;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.adapter.NodeUsageSupport;
import org.lossmeter.adapter.ResourceEstimate;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.recording.RowSink;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

/** Launches {@link AppenderMain} as database-1, a forking shell as database-2, and fails for 3. */
public final class FakeAdapter
    implements DatabaseAdapter,
        NodeUsageSupport,
        NodeLauncher,
        LogDamageSupport,
        ApplicationSupport {
  static final String NEWER_LOG_FILE = "log.1";

  /** Files beside an attached cluster's password file, which set the result of a usage query. */
  static final String BUSY_FILE = "cluster-busy";

  static final String UNREACHABLE_FILE = "cluster-unreachable";

  /** A run marker is a file that is named after its node, or after {@link #OTHER_MACHINE}. */
  static final String MARKER_SUFFIX = ".marker";

  static final String OTHER_MACHINE = "other-machine";

  /** Has a line with the node of each usage query. */
  static final String QUERY_LOG_FILE = "cluster-queries.log";

  /** Runs during each read of a node, which then fails. */
  static volatile Runnable readListener = () -> {};

  /** If set, a read of a node on this thread passes its rows to this instead of failing. */
  static final ThreadLocal<@Nullable Consumer<RowSink>> ROW_SOURCE = new ThreadLocal<>();

  @Override
  public Account describeApplicationAccount(AdapterContext context) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void readApplicationRows(AdapterContext context, String node, RowConsumer rows)
      throws IOException {
    throw new IOException("the application's query timed out on " + node);
  }

  @Override
  public String getType() {
    return "builtin";
  }

  @Override
  public LaunchCommand prepareLaunch(ProcessConfiguration node) throws IOException {
    return switch (node.name()) {
      case AgentFixture.APPENDER ->
          new LaunchCommand.JavaMain(AppenderMain.class.getName(), 64, 16);
      // Like a server that changes its user ID, this shell has no parent-death signal.
      case AgentFixture.SHELL ->
          new LaunchCommand.Native(
              List.of("setpriv", "--pdeathsig", "clear", "sh", "-c", "sleep 300 & wait"), Map.of());
      default -> throw new IOException("the server binary is missing");
    };
  }

  @Override
  public List<Path> listLogFiles(ProcessConfiguration node) {
    return List.of(
        Path.of(node.dataDirectory(), NEWER_LOG_FILE),
        Path.of(node.dataDirectory(), AppenderMain.LOG_FILE));
  }

  @Override
  public NodeLauncher createNodeLauncher() {
    return this;
  }

  @Override
  public void validate(TrialSettings settings) {}

  @Override
  public void checkMachine(TrialSettings settings, LocalConfiguration localConfiguration) {}

  @Override
  public ResourceEstimate estimateNodeResources(TrialSettings settings) {
    throw new UnsupportedOperationException();
  }

  @Override
  public WriteClient createWriteClient(AdapterContext context) {
    throw new UnsupportedOperationException();
  }

  @Override
  public ClusterObserver createClusterObserver(AdapterContext context) {
    if (context.plan().settings().database().cluster() == null) {
      throw new UnsupportedOperationException();
    }
    return new FakeObserver(resolveMarkerFile(context, "").resolveSibling(""));
  }

  @Override
  public boolean hasRecentActivity(AdapterContext context, String node, Duration maxIdleTime)
      throws IOException {
    return isNodeInUse(context, node);
  }

  @Override
  public void holdRunMarker(
      AdapterContext context, String node, String machineTag, BooleanSupplier awaitRenewal)
      throws IOException {
    Path file = resolveMarkerFile(context, node);
    Files.writeString(file, machineTag);
    NodeUsageSupport.super.holdRunMarker(context, node, machineTag, awaitRenewal);
    Files.delete(file);
  }

  @Override
  public boolean hasOtherRunMarker(
      AdapterContext context, String node, String machineTag, Duration maxIdleTime)
      throws IOException {
    return Files.exists(resolveMarkerFile(context, OTHER_MACHINE));
  }

  private static Path resolveMarkerFile(AdapterContext context, String name) {
    return Path.of(
            context
                .localConfiguration()
                .findCluster(context.plan().settings())
                .orElseThrow()
                .passwordFile())
        .resolveSibling(name + MARKER_SUFFIX);
  }

  @Override
  public boolean isNodeInUse(AdapterContext context, String node) throws IOException {
    Path passwordFile =
        Path.of(
            context
                .localConfiguration()
                .findCluster(context.plan().settings())
                .orElseThrow()
                .passwordFile());
    Files.writeString(
        passwordFile.resolveSibling(QUERY_LOG_FILE),
        node + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    if (node.equals(AgentFixture.APPENDER)
        || Files.exists(passwordFile.resolveSibling(UNREACHABLE_FILE))) {
      throw new IOException(node + " is unreachable");
    }
    return Files.exists(passwordFile.resolveSibling(BUSY_FILE));
  }

  @Override
  public RowReader createRowReader(AdapterContext context) {
    return new RowReader() {
      @Override
      public boolean isLogReadable() {
        return false;
      }

      @Override
      public void readState(String node, Supplier<RowSink> sinks) throws IOException {
        Consumer<RowSink> source = ROW_SOURCE.get();
        if (source != null) {
          source.accept(sinks.get());
          return;
        }
        readListener.run();
        throw new DamagedTableException("the table of " + node + " is corrupt");
      }

      @Override
      public LogCoverage readLog(String node, Supplier<RowSink> sinks) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void close() {}
    };
  }

  /** The failover manager starts after database-1. */
  @Override
  public Topology describeTopology(TrialSettings settings) {
    return Topology.ofServers(settings.database().nodes())
        .addProcess(
            ProcessSpec.of(Role.FAILOVER_MANAGER, 1)
                .withStartsAfter(List.of(AgentFixture.APPENDER)));
  }
}
