package org.lossmeter.coordinator.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.CommitOverride;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.TrialSettings;

/** Inspects the user's server configuration on a machine that can run the trials. */
public final class FleetReplicationResolver implements ReplicationResolver {
  private static final Duration INSPECTION_TIMEOUT = Duration.ofMinutes(2);

  private final FleetOptions options;
  private final Map<List<Object>, Resolution> resolutions = new HashMap<>();
  private final Set<String> missingInputLines = new LinkedHashSet<>();

  public FleetReplicationResolver(FleetOptions options) {
    this.options = options;
  }

  @Override
  public Resolution resolveReplication(TrialSettings settings) {
    DatabaseSettings database = settings.database();
    if (database.configuration() == null
        && database.cluster() == null
        && settings.failover().tool() == null
        && database.settings().isEmpty()
        && settings.replication().waitCount() == null) {
      return NONE.resolveReplication(settings);
    }
    // The faults of one profile share an inspection. With several rounds, it covers every node as a
    // primary.
    return resolutions.computeIfAbsent(
        List.of(
            database,
            settings.replication(),
            settings.failover(),
            settings.load(),
            settings.fault().count() > 1),
        unused -> {
          ConfigurationInspection inspection = inspectConfiguration(settings);
          for (MissingInput input : inspection.missingInputs()) {
            missingInputLines.add(
                "Configuration %s: %s"
                    .formatted(database.configuration(), input.formatRequirement()));
          }
          for (CommitOverride override : inspection.commitOverrides()) {
            missingInputLines.add(
                "Configuration %s: In the capture, %s commits with %s = %s. A yes needs a new capture, taken after that is reset."
                    .formatted(
                        database.configuration(),
                        override.scope(),
                        override.name(),
                        override.value()));
          }
          return inspection.toResolution();
        });
  }

  /** Returns one line for each open question or weaker commit that rules out a yes so far. */
  public List<String> formatMissingInputs() {
    return List.copyOf(missingInputLines);
  }

  private ConfigurationInspection inspectConfiguration(TrialSettings settings) {
    try {
      return options.isLocal()
          ? Adapters.inspectConfiguration(
              settings, LocalConfiguration.load(options.localConfigurationFile()))
          : inspectOnAgent(settings);
    } catch (IOException e) {
      throw new UsageException("cannot inspect the servers' configuration: " + e.getMessage(), e);
    }
  }

  private ConfigurationInspection inspectOnAgent(TrialSettings settings) throws IOException {
    try (Fleet fleet = Fleet.open(options, Path.of("."), line -> {})) {
      Endpoint agent = fleet.listAvailableMachines().get(0).agent();
      return Objects.requireNonNull(
          fleet
              .callAgents(
                  List.of(agent),
                  INSPECTION_TIMEOUT,
                  (unused, client) -> client.getApi().inspectConfiguration(settings))
              .requireAll("the inspection")
              .get(agent));
    }
  }
}
