package org.lossmeter.adapters.redis;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.lossmeter.common.UsageException;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.TrialSettings;

/**
 * Refuses the link faults that would miss under a started Sentinel. It points the replicas at its
 * own route to the new primary, so after a failover no replication crosses the links between nodes
 * until the next {@link ReplicaRestore}.
 */
final class SentinelFaults {
  private static final String PRIMARY = Role.DATABASE.formatName(1);

  private SentinelFaults() {}

  static void validateSteps(TrialSettings settings) {
    for (int round = 1; round <= settings.fault().count(); round++) {
      validateRound(settings, RoundDraw.drawRound(settings, round).steps());
    }
  }

  private static void validateRound(TrialSettings settings, List<FaultStep> steps) {
    TargetBinding binding = new TargetBinding(settings, PRIMARY);
    Predicate<String> database = process -> binding.getRole(process) == Role.DATABASE;
    Duration detectionTimeout = settings.failover().detectionTimeout();
    boolean primaryFailed = false;
    boolean processEnded = false;
    Duration failureDuration = Duration.ZERO;
    for (FaultStep step : steps) {
      if (failureDuration.compareTo(detectionTimeout) >= 0
          && affectsLink(binding, step, database, database)) {
        throw new UsageException(
            "step "
                + step.name()
                + " is not supported for failover.manager sentinel: a link fault between database nodes misses replication after a failover");
      }
      Duration duration = step.duration() == null ? detectionTimeout : step.duration();
      if (step.action() == Action.WAIT) {
        failureDuration = primaryFailed ? failureDuration.plus(duration) : Duration.ZERO;
      } else if (step.action() == Action.SWITCHOVER) {
        primaryFailed = true;
        failureDuration = detectionTimeout;
      } else if (step.action() == Action.HEAL) {
        primaryFailed &= processEnded || failureDuration.compareTo(detectionTimeout) >= 0;
      } else if (duration.compareTo(detectionTimeout) >= 0) {
        processEnded |= !step.affectsLinks() && !step.hasImpact(ActionProperties.Impact.PAUSE);
        primaryFailed |=
            step.affectsLinks()
                ? affectsLink(binding, step, PRIMARY::equals, Sentinel.PROCESS_NAME::equals)
                : binding.resolveTargets(step).contains(PRIMARY);
      }
    }
  }

  private static boolean affectsLink(
      TargetBinding binding,
      FaultStep step,
      Predicate<String> firstEnd,
      Predicate<String> secondEnd) {
    List<String> targets = binding.resolveTargets(step);
    List<String> peers = binding.resolvePeers(step);
    return step.affectsLinks()
        && ((targets.stream().anyMatch(firstEnd) && peers.stream().anyMatch(secondEnd))
            || (targets.stream().anyMatch(secondEnd) && peers.stream().anyMatch(firstEnd)));
  }
}
