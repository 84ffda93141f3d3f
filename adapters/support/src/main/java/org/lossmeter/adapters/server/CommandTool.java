package org.lossmeter.adapters.server;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.lossmeter.adapter.FailoverTool;
import org.lossmeter.adapter.LocalTool;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.ToolDefinition;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.Trigger;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

/**
 * {@code failover.manager: command}: the programs of an entry in {@code failover_tools}. An adapter
 * that lists it must start its servers with a {@link ServerLauncher}.
 */
public record CommandTool(ToolAccess access) implements FailoverTool, LocalTool {
  /** The working and home directory of the tool's programs, within a {@link ServerDirectory}. */
  public static final String DIRECTORY = "tool";

  /** Each worker's router needs one of the namespaces' addresses. */
  private static final int MAX_ROUTER_COUNT = 200;

  @Override
  public ManagerType getType() {
    return ManagerType.COMMAND;
  }

  @Override
  public void validate(TrialSettings settings) {
    ServerFaults.requireNamespaces(settings);
    if (settings.failover().hasToolRouter() && settings.load().workers() > MAX_ROUTER_COUNT) {
      throw new UsageException(
          "a failover.tool with a router needs load.workers of at most " + MAX_ROUTER_COUNT);
    }
    // The steps were read before the entry showed which processes exist.
    TargetBinding binding = new TargetBinding(settings, Role.DATABASE.formatName(1));
    for (FaultStep step : ServerFaults.listSteps(settings)) {
      binding.resolvePeers(step);
      if (step.trigger() == Trigger.ELECTION) {
        throw new UsageException(
            "step %s: trigger: election is not supported, because a failover.tool reports no elections"
                .formatted(step.name()));
      }
    }
  }

  @Override
  public ToolDefinition inspectDefinition(TrialSettings settings, LocalConfiguration machine)
      throws IOException {
    return ToolBundle.loadBundle(settings, machine, access).definition();
  }

  /** Until the entry has been inspected, the topology has every process that it may define. */
  @Override
  public Topology extendTopology(Topology servers, TrialSettings settings) {
    Optional<ToolDefinition> definition = Optional.ofNullable(settings.failover().definition());
    Topology topology = servers.withPeerDiscovery();
    if (definition.map(ToolDefinition::monitor).orElse(true)) {
      topology = topology.addProcess(ProcessSpec.of(Role.FAILOVER_MANAGER, 1));
    }
    return definition.map(ToolDefinition::router).orElse(true)
        ? topology.addRouters(settings.load().workers())
        : topology;
  }

  @Override
  public void setUpProcess(ProcessConfiguration process, NodeLauncher launcher) throws IOException {
    ((ServerLauncher) launcher).setUpTool(process);
  }

  @Override
  public List<String> listPasswords(AttemptPlan plan) {
    return List.of(access.getAdminLogin(plan).password(), access.getLoadLogin(plan).password());
  }
}
