package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/**
 * Finds the new primaries that are only out of the controller's reach. A former primary then looks
 * like the only one, and its read would report their acks as lost.
 *
 * @param history the roles of the current round
 * @param steps the steps of that round
 */
public record UnreachableSuccessors(
    RoleHistory history, List<StepObservation> steps, List<StepObservation> harnessSteps) {
  /** Returns the silent successors, whose agents can tell why they are silent. */
  public List<String> listCandidates() {
    return new SuccessorRules(new PrimaryTimeline(history, Long.MIN_VALUE, Long.MAX_VALUE), steps)
        .listSilentSuccessors();
  }

  /** Returns the candidates whose silence a failed machine, a pause or a harness step explains. */
  public List<String> listNodes(List<UnplannedFault> faults) {
    return listCandidates().stream().filter(node -> isUnreachable(node, faults)).toList();
  }

  /** A power cut first freezes its target, and then needs the agents of the target's peers. */
  private static boolean isLeftUnfinished(
      StepObservation step, String node, List<UnplannedFault> faults) {
    boolean unfinished =
        step.hasImpact(ActionProperties.Impact.EXIT)
            ? step.status() != StepObservation.Status.APPLIED
            : step.endMillis() == null;
    return unfinished
        && step.injectsFault()
        && !step.properties().external()
        && step.hasProcess(node)
        && faults.stream()
            .filter(
                fault ->
                    HarnessFailureRules.isMachineFailure(fault)
                        || fault.kind() == UnplannedFault.Kind.AGENT_UNREACHABLE)
            .anyMatch(
                fault ->
                    fault.overlaps(
                        step.startMillis(),
                        Objects.requireNonNullElse(step.endMillis(), Long.MAX_VALUE)));
  }

  /** The acks of a successor that crashed on a working machine are really gone. */
  private boolean isUnreachable(String node, List<UnplannedFault> faults) {
    long replyMillis = history.findEarliestSilence(node);
    List<UnplannedFault> causes =
        faults.stream()
            .filter(
                fault ->
                    fault.process().equals(node)
                        && fault.kind() != UnplannedFault.Kind.REPLICATION_DOWN)
            .filter(fault -> fault.overlaps(replyMillis, Long.MAX_VALUE))
            .filter(fault -> !UnplannedRules.isExplained(fault, steps))
            .toList();
    UnplannedFault exit =
        causes.stream()
            .filter(fault -> fault.kind() == UnplannedFault.Kind.EXITED)
            .findFirst()
            .orElse(null);
    if (exit != null) {
      long lastPollMillis = Objects.requireNonNull(exit.startMillis());
      return causes.stream()
          .filter(HarnessFailureRules::isMachineFailure)
          .anyMatch(fault -> fault.overlaps(replyMillis, lastPollMillis + 1));
    }
    return !causes.isEmpty()
        || steps.stream().anyMatch(step -> isLeftUnfinished(step, node, faults))
        || harnessSteps.stream()
            .filter(
                step ->
                    step.hasImpact(
                        ActionProperties.Impact.LINK_OUTAGE, ActionProperties.Impact.SLOWDOWN))
            .anyMatch(step -> step.hasProcess(node) && step.lastsBeyond(replyMillis));
  }
}
