package org.lossmeter.coordinator.fleet;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.settings.NetworkCapacity;

/**
 * Where trials run.
 *
 * @param agents the inventory; if empty, the coordinator starts an agent on this machine
 * @param inventoryFile the source of {@code agents} and {@code network}, whose edits a campaign
 *     follows
 * @param credentialsDirectory the TLS credentials for {@code agents}
 * @param localConfigurationFile this machine's configuration; with an inventory, only its clusters
 *     apply
 */
public record FleetOptions(
    List<Endpoint> agents,
    NetworkCapacity network,
    @Nullable Path inventoryFile,
    @Nullable Path credentialsDirectory,
    @Nullable Path localConfigurationFile) {
  public FleetOptions(
      List<Endpoint> agents,
      @Nullable Path credentialsDirectory,
      @Nullable Path localConfigurationFile) {
    this(
        agents,
        NetworkCapacity.DEFAULT,
        /* inventoryFile= */ null,
        credentialsDirectory,
        localConfigurationFile);
  }

  /** Returns the labels with which an attempt's report can print a complete rerun command. */
  public Map<String, String> createAttemptLabels() {
    return localConfigurationFile == null
        ? Map.of()
        : Map.of(Diagnosis.LOCAL_CONFIGURATION_LABEL, localConfigurationFile.toString());
  }

  public boolean isLocal() {
    return agents.isEmpty();
  }
}
