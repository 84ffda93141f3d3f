package org.lossmeter.controller.agents;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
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
   * Returns the processes that have been dead or stopped ever since {@code earlier}. Agents reply
   * at different times, so only those were down at once.
   */
  ProcessReport retainDownSince(ProcessReport earlier) {
    Map<String, ProcessStatus> retained = new TreeMap<>(processes);
    retained
        .values()
        .removeIf(status -> !isDownSince(status, earlier.processes.get(status.name())));
    return new ProcessReport(plan, retained);
  }

  private static boolean isDownSince(ProcessStatus status, @Nullable ProcessStatus earlier) {
    return earlier != null
        && earlier.incarnation() == status.incarnation()
        && (!earlier.running() || earlier.stoppedMillis() > 0)
        && (!status.running() || status.stoppedMillis() >= earlier.stoppedMillis());
  }

  /**
   * Describes a majority loss when no ledger node is left to report it. A node whose agent did not
   * reply, or that has not started yet, is no evidence.
   */
  public Optional<String> findMajorityLoss() {
    List<String> failedNodes = listFailedLedgerNodes();
    return 2 * failedNodes.size() <= plan.settings().ledger().nodes()
        ? Optional.empty()
        : Optional.of(
            String.join(", ", failedNodes)
                + " are dead, or stopped for longer than ledger.quorum_timeout");
  }

  List<String> listFailedLedgerNodes() {
    LedgerSettings ledger = plan.settings().ledger();
    return processes.values().stream()
        .filter(process -> process.role() == Role.LEDGER && process.pid() > 0)
        .filter(node -> !node.running() || node.stoppedMillis() > ledger.quorumTimeout().toMillis())
        .map(ProcessStatus::name)
        .toList();
  }
}
