package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.StepEvidence;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleIndex;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Decides which observed changes an external step caused. Its exit code is no evidence, and neither
 * is a change that an earlier step, or the failover tool's reaction to one, explains.
 */
record HookRules(StepRules rules, StepObservation hook) {
  /** A hook that is the failover tool promotes before it returns, give or take one probe. */
  private static final long PROBE_MILLIS = 1_000;

  boolean hasChanged(String target) {
    return hook.countEffects(target) > 0
        || hasChangedProcess(target)
        || hasChangedRole(target)
        || hasDeposed(target)
        || hasPromotedAsTool(target);
  }

  /** Counts the promotions of any node, for a step that is expected to cause one. */
  long countOwnPromotions() {
    if (streamEarlierCauses().noneMatch(this::mayDeposePrimary)) {
      return rules.listPromotions(hook).size();
    }
    return streamPromotionsAsTool().count();
  }

  /** Says so if a miss may be an effect that cannot be told from that of an earlier step. */
  StepEvidence explainMiss(StepEvidence evidence) {
    return evidence.effective() || streamEarlierCauses().findAny().isEmpty()
        ? evidence
        : StepEvidence.of(
            hook,
            false,
            evidence.detail()
                + "; lossmeter cannot tell this step's effect from that of an earlier step, so state it with expect, or apply both in one step");
  }

  /** A hook that only paused or cut off a target has applied another fault than a kill. */
  StepEvidence rejectSurvivors(StepEvidence evidence) {
    Long returnMillis = hook.endMillis();
    if (!hook.properties().requiresExit() || returnMillis == null) {
      return evidence;
    }
    List<String> survivors =
        hook.targets().stream()
            .filter(
                target ->
                    rules.facts().history().hasOutlived(target, hook.startMillis(), returnMillis))
            .toList();
    return survivors.isEmpty()
        ? evidence
        : StepEvidence.of(
            hook,
            false,
            "the hook did not end the server process of %s, which replied again later"
                .formatted(String.join(", ", survivors)));
  }

  /** The target went silent, returned or restarted. */
  boolean hasChangedProcess(String target) {
    StepObservation outage = findLastOutage(target).orElse(null);
    return getRoles()
        .listProcessChanges(target, hook.startMillis(), rules.findNextStart(hook))
        .stream()
        .anyMatch(role -> outage == null || !explainsProcessChange(outage, role));
  }

  /** A node may go silent while an outage lasts, and returns by itself from any but an exit. */
  private boolean explainsProcessChange(StepObservation outage, NodeRole role) {
    return role == NodeRole.UNREACHABLE
        ? outage.hasImpact(Impact.EXIT) || outage.lastsBeyond(hook.startMillis())
        : !outage.hasImpact(Impact.EXIT);
  }

  /** Returns the last earlier step that changed whether the controller reaches {@code target}. */
  private Optional<StepObservation> findLastOutage(String target) {
    List<String> controllers = rules.facts().topology().listProcesses(ProcessKind.CONTROLLER);
    return streamEarlierCauses()
        .filter(
            step ->
                controlsProcess(step, target)
                    || controllers.stream()
                        .anyMatch(controller -> step.affectsLink(target, controller)))
        .reduce((earlier, later) -> later);
  }

  private static boolean controlsProcess(StepObservation step, String process) {
    return step.hasImpact(Impact.EXIT, Impact.PAUSE, Impact.RESUMPTION, Impact.UNKNOWN)
        && !step.properties().external()
        && step.targets().contains(process);
  }

  /** The target's role, term or upstream changed, and no election explains that. */
  private boolean hasChangedRole(String target) {
    return getRoles().hasChanged(target, hook.startMillis(), rules.findNextStart(hook))
        && (streamEarlierCauses().findAny().isEmpty() || mayHaveReleased(target));
  }

  /** The user's tool has reacted to every earlier step, one of which isolated {@code target}. */
  private boolean mayHaveReleased(String target) {
    return rules.facts().externalManager()
        && streamEarlierCauses().anyMatch(cause -> cause.targets().contains(target))
        && streamEarlierCauses().noneMatch(cause -> rules.listPromotions(cause).isEmpty());
  }

  /** A partition may leave the primary unchanged, and show only in its successor's promotion. */
  private boolean hasDeposed(String target) {
    return rules.facts().isPrimary(hook, target)
        && !rules.listPromotions(hook).isEmpty()
        && streamEarlierCauses().noneMatch(this::mayDeposePrimary);
  }

  private boolean mayDeposePrimary(StepObservation cause) {
    return Stream.concat(cause.targets().stream(), cause.peers().stream())
        .anyMatch(process -> rules.facts().isPrimary(hook, process));
  }

  /** The target gained or lost the primary's role, and no other tool had a reason to cause that. */
  private boolean hasPromotedAsTool(String target) {
    return streamEarlierCauses().noneMatch(this::mayDeposePrimary)
        && streamPromotionsAsTool()
            .anyMatch(
                promotion ->
                    promotion.node().equals(target) || rules.facts().isPrimary(hook, target));
  }

  /** Returns the promotions that the hook may have made itself, as the user's failover tool. */
  private Stream<RoleObservation> streamPromotionsAsTool() {
    Long returnMillis = hook.endMillis();
    return rules.facts().externalManager() && returnMillis != null
        ? rules.listPromotions(hook).stream()
            .filter(promotion -> promotion.millis() <= returnMillis + PROBE_MILLIS)
        : Stream.empty();
  }

  private Stream<StepObservation> streamEarlierCauses() {
    return rules.listEarlierSteps(hook).stream().filter(StepObservation::mayCauseElection);
  }

  private RoleIndex getRoles() {
    return rules.facts().history().roles;
  }
}
