package org.lossmeter.adapters.redis;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TargetBinding;

/**
 * Follows a round's steps, to find a lasting link fault that has the wrong effect once nodes
 * replicate over the Sentinel's route: one between two nodes misses replication, and one between
 * the Sentinel and a node hits it. That needs the nodes to run and to reach the Sentinel.
 */
final class SentinelBypass {
  /** A null {@code end} is a fault that lasts until a heal. */
  private record LinkFault(FaultStep step, @Nullable Duration end) {}

  private final TargetBinding binding;
  private final List<LinkFault> linkFaults = new ArrayList<>();
  private final Set<String> exitedProcesses = new HashSet<>();

  /** A lower bound of the time since the first step. */
  private Duration elapsedTime = Duration.ZERO;

  SentinelBypass(TargetBinding binding) {
    this.binding = binding;
  }

  void recordStep(FaultStep step) {
    Duration duration = step.duration();
    if (step.affectsLinks()) {
      linkFaults.add(
          new LinkFault(
              step,
              duration == null || step.durationFrom() != null ? null : elapsedTime.plus(duration)));
    } else if (step.action() == Action.RESTART) {
      // A selector by role may name any node once a failover has happened.
      if (step.targets().stream().anyMatch(target -> target.matches("(current|former)-.*"))) {
        exitedProcesses.clear();
      }
      binding.resolveTargets(step).forEach(exitedProcesses::remove);
    } else if (step.unless() != null) {
      return;
    } else if (step.action() == Action.HEAL) {
      linkFaults.clear();
    } else if (step.hasImpact(Impact.EXIT)) {
      exitedProcesses.addAll(binding.resolveTargets(step));
    } else if (step.action() == Action.WAIT && !step.awaitsCondition() && duration != null) {
      recordDelay(duration);
    }
  }

  void recordDelay(Duration delay) {
    elapsedTime = elapsedTime.plus(delay);
    linkFaults.removeIf(fault -> fault.end != null && fault.end.compareTo(elapsedTime) <= 0);
  }

  Optional<FaultStep> findBypassedStep() {
    return linkFaults.stream()
        .map(LinkFault::step)
        .filter(
            step ->
                SentinelFaults.affectsLink(
                    binding,
                    step,
                    this::canUseSentinelRoute,
                    process ->
                        canUseSentinelRoute(process) || process.equals(Sentinel.PROCESS_NAME)))
        .findFirst();
  }

  private boolean canUseSentinelRoute(String process) {
    return binding.getRole(process) == Role.DATABASE
        && !exitedProcesses.contains(process)
        && linkFaults.stream()
            .map(LinkFault::step)
            .filter(step -> step.hasImpact(Impact.LINK_OUTAGE))
            .noneMatch(
                step ->
                    SentinelFaults.affectsLink(
                        binding, step, process::equals, Sentinel.PROCESS_NAME::equals));
  }
}
