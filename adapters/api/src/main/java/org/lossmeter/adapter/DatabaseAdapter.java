package org.lossmeter.adapter;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TimeoutAction;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.DatabaseType;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.Topology;

/**
 * Everything that the harness knows about one {@code database.type}. Found by {@link
 * java.util.ServiceLoader}. An adapter adds optional capabilities by also implementing {@link
 * ApplicationSupport}, {@link LossCauseSupport}, {@link NodeUsageSupport} or {@link
 * OperatorSupport}.
 */
public interface DatabaseAdapter extends DatabaseType {
  String getType();

  default Set<Capability> getCapabilities() {
    return Set.of();
  }

  /**
   * Returns the tools that can manage this database. The default is the built-in one, or else the
   * first.
   */
  default List<FailoverTool> listFailoverTools() {
    return List.of(FailoverTool.createBuiltin(), FailoverTool.createExternal());
  }

  @Override
  default List<ManagerType> listManagerTypes() {
    return listFailoverTools().stream().map(FailoverTool::getType).toList();
  }

  @Override
  default Topology describeTopology(TrialSettings settings) {
    return Adapters.findFailoverTool(settings)
        .extendTopology(Topology.ofServers(settings.database().nodes()), settings);
  }

  /**
   * Throws a {@code UsageException} that names any fault or setting that this database cannot
   * apply.
   */
  void validate(TrialSettings settings);

  /**
   * Throws a {@code UsageException} if this machine lacks a binary or a privilege that the trial
   * needs.
   */
  void checkMachine(TrialSettings settings, LocalConfiguration localConfiguration);

  /**
   * Resolves the user's files and {@code database.settings} with the server's own tools, or queries
   * an attached cluster. It runs before a trial is planned, also in a dry run, and again on the
   * servers' machines at set-up. It takes seconds at most, leaves nothing behind and gives equal
   * results for equal input. {@link ClusterObserver#confirmReplication} then checks the running
   * servers against the result.
   *
   * @throws org.lossmeter.common.UsageException if such servers cannot be measured
   */
  default ConfigurationInspection inspectConfiguration(
      TrialSettings settings, LocalConfiguration localConfiguration) throws IOException {
    if (settings.replication().waitCount() != null) {
      throw new UsageException(
          "replication.wait_count is not supported for database.type " + getType());
    }
    return new ConfigurationInspection(settings.replication(), null, Map.of());
  }

  /** Returns what the load's clients do to commit a write on {@code server}. */
  default CommitContract describeCommitContract(TrialSettings settings, ServerObservation server) {
    LoadSettings load = settings.load();
    return new CommitContract(
        null, null, hasTransactions() && load.onTimeout() != TimeoutAction.CLOSE, load.retries());
  }

  ResourceEstimate estimateNodeResources(TrialSettings settings);

  NodeLauncher createNodeLauncher();

  WriteClient createWriteClient(AdapterContext context);

  ClusterObserver createClusterObserver(AdapterContext context);

  RowReader createRowReader(AdapterContext context);

  /**
   * Returns whether a node of {@code newSeries} can follow, and take the files of, one of the older
   * {@code oldSeries}. Both are leading version numbers, such as {@code 8.4}.
   */
  default boolean canSucceed(String oldSeries, String newSeries) {
    return true;
  }
}
