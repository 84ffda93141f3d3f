package org.lossmeter.adapter;

import java.util.Set;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/**
 * Everything that the harness knows about one {@code database.type}. Found by {@link
 * java.util.ServiceLoader}.
 */
public interface DatabaseAdapter {
  String getType();

  default Set<Capability> getCapabilities() {
    return Set.of();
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

  ClusterAdmin createClusterAdmin(AdapterContext context);

  RowReader createRowReader(AdapterContext context);
}
