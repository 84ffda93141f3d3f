package org.lossmeter.adapter;

import java.util.List;
import java.util.Set;
import org.lossmeter.common.Event;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.DatabaseType;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.Topology;

/**
 * Everything that the harness knows about one {@code database.type}. Found by {@link
 * java.util.ServiceLoader}.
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

  ResourceEstimate estimateNodeResources(TrialSettings settings);

  NodeLauncher createNodeLauncher();

  WriteClient createWriteClient(AdapterContext context);

  ClusterObserver createClusterObserver(AdapterContext context);

  RowReader createRowReader(AdapterContext context);

  /**
   * Returns a sentence for each mechanism of this database that the trial's observations and events
   * show, and that can lose writes. The recording stores them, so that a result never depends on
   * the adapter. They are reported only if writes were lost.
   */
  default List<String> explainLoss(TrialRecord trial, List<Event> events) {
    return List.of();
  }
}
