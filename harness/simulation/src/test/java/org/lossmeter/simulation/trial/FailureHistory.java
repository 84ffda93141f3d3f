package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Lists;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.simulation.kernel.Simulator;

/** The machine failures and the repairs that really happened in an attempt. */
final class FailureHistory {
  private final Simulator simulator;
  private final AttemptPlan plan;
  private final List<MachineFailure> machineFailures = new ArrayList<>();
  private final Set<Integer> repairedRounds = new TreeSet<>();
  private final Set<String> wipedNodes = new HashSet<>();
  private final Set<MachineFailure> controllerFailures = new HashSet<>();
  private Endpoint controllerAgent;
  private long firstFailureNanos = Long.MAX_VALUE;
  private boolean attemptEnded;
  private RecordedState recordedState;

  FailureHistory(Simulator simulator, AttemptPlan plan) {
    this.simulator = simulator;
    this.plan = plan;
    controllerAgent = plan.getProcess(ControllerLinks.CONTROLLER).agent();
  }

  /** Returns the state at the first failure, or null if there was none. */
  RecordedState getRecordedState() {
    return recordedState;
  }

  void recordMachineFailure(MachineFailure failure, RecordedState state) {
    if (machineFailures.isEmpty()) {
      recordedState = state;
    }
    machineFailures.add(failure);
    if (plan.getProcess(failure.process()).agent().equals(controllerAgent)) {
      controllerFailures.add(failure);
    }
    firstFailureNanos = Math.min(firstFailureNanos, simulator.getNowNanos());
  }

  void recordControllerMove(Endpoint agent) {
    controllerAgent = agent;
  }

  /** The restore after {@code round} copied back rows that a crash had destroyed. */
  void recordRepair(int round, String node) {
    if (!wipedNodes.contains(node)) {
      repairedRounds.add(round);
    }
  }

  /** A step damaged the disk of {@code node} on purpose. */
  void recordWipe(String node) {
    wipedNodes.add(node);
  }

  void recordRoundStart() {
    wipedNodes.clear();
  }

  void recordAttemptEnd() {
    attemptEnded = true;
  }

  boolean hasAttemptEnded() {
    return attemptEnded;
  }

  List<MachineFailure> getMachineFailures() {
    return machineFailures;
  }

  boolean hasRepairedDamage(int round) {
    return repairedRounds.contains(round);
  }

  boolean precedesMachineFailures(long nanos) {
    return !machineFailures.isEmpty() && nanos < firstFailureNanos;
  }

  boolean hasDisturbedTrial() {
    return !machineFailures.isEmpty() && !hasOnlyLostLedgerMinority();
  }

  boolean hasOnlyLostLedgerMinority() {
    return machineFailures.stream().map(MachineFailure::process).distinct().count() == 1
        && machineFailures.stream().allMatch(this::hitsOnlyLedger);
  }

  /** A pause exempts nothing, unless it costs the ledger its majority. */
  boolean mayExemptAttempt() {
    return machineFailures.stream()
            .anyMatch(failure -> !failure.isPause() && !hitsOnlyLedger(failure))
        || machineFailures.stream()
                .filter(this::hitsLedger)
                .map(MachineFailure::process)
                .distinct()
                .count()
            > 1;
  }

  /**
   * Counts the rounds with a loss, except the last one if a failed machine may have prevented its
   * read.
   */
  int countNonExemptRounds(List<RoundLoss> losses, TrialResult result) {
    boolean unread = result.verdict() == Verdict.INVALID && mayExemptAttempt();
    return Lists.countMatches(
        losses.subList(0, losses.size() - (unread ? 1 : 0)), loss -> !loss.writeIds().isEmpty());
  }

  /** The controller can move to the machine of a ledger node. */
  private boolean hitsOnlyLedger(MachineFailure failure) {
    return hitsLedger(failure) && !controllerFailures.contains(failure);
  }

  private boolean hitsLedger(MachineFailure failure) {
    return plan.getProcess(failure.process()).role() == Role.LEDGER;
  }

  @Override
  public String toString() {
    return "repairs after rounds "
        + repairedRounds
        + (machineFailures.isEmpty()
            ? ""
            : "; from " + firstFailureNanos / Simulator.MILLISECOND + " ms: " + machineFailures);
  }
}
