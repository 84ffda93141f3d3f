package org.lossmeter.controller.shell;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.lossmeter.adapter.ManagerClient;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.IoFutures;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Asks a failover tool whether it is electing. A silent process of the tool may lead an election,
 * unless its agent confirms that it has exited. Thread-safe.
 */
final class ElectionQuery {
  private final AttemptPlan plan;
  private final ManagerClient manager;
  private final Function<Endpoint, AgentClient> agents;

  /** Whether the last query failed or omitted a process, so that the next one asks the agents. */
  private volatile boolean incomplete;

  ElectionQuery(AttemptPlan plan, ManagerClient manager, Function<Endpoint, AgentClient> agents) {
    this.plan = plan;
    this.manager = manager;
    this.agents = agents;
  }

  /** Blocks. */
  boolean isElectionUnderWay() throws IOException {
    Set<String> exitedProcesses = incomplete ? listExitedProcesses() : Set.of();
    incomplete = true;
    boolean electing = manager.isElectionUnderWay(exitedProcesses);
    incomplete = !exitedProcesses.isEmpty();
    return electing;
  }

  private Set<String> listExitedProcesses() throws IOException {
    Set<String> names = new HashSet<>();
    for (Endpoint agent :
        plan.getProcesses(Role.FAILOVER_MANAGER).stream()
            .map(ProcessPlan::agent)
            .distinct()
            .toList()) {
      for (ProcessStatus status :
          IoFutures.awaitResult(agents.apply(agent).getApi().getAttempt(plan.attemptId()))
              .processes()) {
        if (!status.running()) {
          names.add(status.name());
        }
      }
    }
    return names;
  }
}
