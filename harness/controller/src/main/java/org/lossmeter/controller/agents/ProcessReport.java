package org.lossmeter.controller.agents;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LedgerSettings;
import org.lossmeter.settings.Role;

/**
 * The latest replies of the attempt's agents.
 *
 * @param processes the processes of the agents that replied, by name
 */
public record ProcessReport(AttemptPlan plan, Map<String, ProcessStatus> processes) {
  /**
   * Describes a majority loss when no ledger node is left to report it. A node whose agent did not
   * reply, or that has not started yet, is no evidence.
   */
  public Optional<String> findMajorityLoss() {
    LedgerSettings ledger = plan.settings().ledger();
    List<String> failedNodes =
        processes.values().stream()
            .filter(process -> process.role() == Role.LEDGER && process.pid() > 0)
            .filter(
                node -> !node.running() || node.stoppedMillis() > ledger.quorumTimeout().toMillis())
            .map(ProcessStatus::name)
            .toList();
    return 2 * failedNodes.size() <= ledger.nodes()
        ? Optional.empty()
        : Optional.of(
            String.join(", ", failedNodes)
                + " are dead, or stopped for longer than ledger.quorum_timeout");
  }
}
