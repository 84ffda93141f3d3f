package org.lossmeter.controller.shell;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.control.AgentApi;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.Application;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.ToolDefinition;
import org.lossmeter.settings.UserSql;
import org.lossmeter.settings.action.ServerActions;

/** Adds to a server's own report what its machine says about the user's configuration. */
final class ServerInspection {
  private final AttemptPlan plan;
  private final Function<Endpoint, AgentApi> agents;
  private final @Nullable Application application;

  /**
   * The trial's settings only name the user's SQL and program, so they would pool their versions.
   */
  private final Map<String, String> loadDigests = new ConcurrentHashMap<>();

  private final Map<Endpoint, CompletableFuture<ConfigurationInspection>> inspections =
      new ConcurrentHashMap<>();

  ServerInspection(
      AttemptPlan plan, Function<Endpoint, AgentApi> agents, LocalConfiguration local) {
    this.plan = plan;
    this.agents = agents;
    UserSql userSql = local.resolveSql(plan.settings());
    if (!userSql.equals(UserSql.NONE)) {
      loadDigests.put(ServerObservation.SQL_DIGEST, Sha256.computeHex(Json.toBytes(userSql)));
    }
    application = local.findApplication(plan.settings()).orElse(null);
  }

  /** Blocks. {@code server} must have confirmed the plan's replication. */
  ServerObservation extendObservation(ServerObservation server) throws IOException {
    ConfigurationInspection inspection =
        requestInspection(plan.getProcess(server.node()).agent()).join();
    if (!inspection.replication().equals(plan.settings().replication())) {
      throw new PermanentSetupException(
          "the configuration of %s differs from the one that the trial was planned with (%s); give every machine the same files"
              .formatted(server.node(), inspection.origin()));
    }

    SortedMap<String, String> settings = new TreeMap<>(server.settings());
    ConfigurationObservation configuration = inspection.nodes().get(server.node());
    if (configuration != null && plan.settings().database().configuration() != null) {
      settings.putAll(configuration.summarizeConfiguration());
    }
    // The user's data directory may be only on the machine that planned the trial.
    Set<String> unreadFiles = new TreeSet<>(plan.settings().database().listUnreadFiles());
    unreadFiles.addAll(inspection.listUnreadFiles());
    if (!unreadFiles.isEmpty()) {
      settings.put(ServerObservation.UNREAD_FILES, String.join(", ", unreadFiles));
    }
    for (FaultStep step : plan.settings().fault().steps()) {
      if (step.parameters() instanceof ServerActions.ChangeSetting change) {
        ServerObservation.addStepChange(settings, change.setting(), change.value(), step.name());
      }
    }
    settings.putAll(resolveLoadDigests());
    if (inspection.upgradeVersion() != null) {
      settings.put(ServerObservation.UPGRADE_VERSION, inspection.upgradeVersion());
    }
    // Each agent has compared its own entry with this one.
    ToolDefinition tool = plan.settings().failover().definition();
    if (tool != null) {
      settings.put(ServerObservation.TOOL_DIGEST, tool.sha256());
      if (!tool.version().isEmpty()) {
        settings.put(ServerObservation.TOOL_VERSION, tool.version());
      }
    }
    return server
        .withSettings(settings)
        .withCaptureVersion(
            plan.settings().database().configuration() == null
                ? null
                : Objects.requireNonNullElse(inspection.captureVersion(), 0))
        .withMissingInputs(inspection.missingInputs())
        .withCommitOverrides(
            Stream.concat(server.commitOverrides().stream(), inspection.commitOverrides().stream())
                .toList())
        .withReplication(describeReplication(inspection))
        .withCommitContract(
            Adapters.find(plan.settings().database().type())
                .describeCommitContract(plan.settings(), server)
                .withApplication(plan.settings().load().application()))
        .withConfiguration(configuration);
  }

  /** Blocks at its first call. */
  Map<String, String> resolveLoadDigests() {
    if (application != null && !loadDigests.containsKey(ServerObservation.APPLICATION_DIGEST)) {
      // The first worker runs the program, from the files of its own machine.
      AgentApi agent = agents.apply(plan.getProcess(Role.WORKER.formatName(1)).agent());
      loadDigests.putIfAbsent(
          ServerObservation.APPLICATION_DIGEST,
          application.computeDigest(agent.hashApplicationCommand(plan.settings()).join()));
    }
    return loadDigests;
  }

  /** A successful reply is kept, because a file that is edited later does not change the server. */
  private CompletableFuture<ConfigurationInspection> requestInspection(Endpoint agent) {
    return inspections.compute(
        agent,
        (unused, reply) ->
            reply == null || reply.isCompletedExceptionally()
                ? agents.apply(agent).inspectConfiguration(plan.settings())
                : reply);
  }

  private ReplicationObservation describeReplication(ConfigurationInspection inspection) {
    ReplicationSettings replication = inspection.replication();
    return new ReplicationObservation(
        replication.mode().getLabel(),
        replication.countAwaitedReplicas(plan.settings().database().nodes()),
        replication.formatFallbackTimeout(),
        replication.ackPoint().getLabel(),
        inspection.origin());
  }
}
