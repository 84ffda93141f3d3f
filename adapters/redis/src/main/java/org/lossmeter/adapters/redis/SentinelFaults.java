package org.lossmeter.adapters.redis;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.Trigger;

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
    SentinelBypass bypass = new SentinelBypass(binding);
    for (FaultStep step : steps) {
      // After the primary's failure, every trigger but ack awaits the Sentinel's reaction.
      if (step.trigger() == Trigger.PROMOTION
          || (primaryFailed && step.trigger() != null && step.trigger() != Trigger.ACK)) {
        primaryFailed = true;
        failureDuration = detectionTimeout;
      }
      Duration offset = Objects.requireNonNullElse(step.offset(), Duration.ZERO);
      failureDuration = primaryFailed ? failureDuration.plus(offset) : failureDuration;
      bypass.recordDelay(offset);
      if (failureDuration.compareTo(detectionTimeout) >= 0
          && affectsLink(binding, step, database, database)) {
        throw new UsageException(
            "step "
                + step.name()
                + " is not supported for failover.manager sentinel: a link fault between database nodes misses replication after a failover");
      }
      if (failureDuration.compareTo(detectionTimeout) >= 0
          && affectsLink(binding, step, database, Sentinel.PROCESS_NAME::equals)
          && mayNameNewPrimary(
              step.targets().contains(Role.FAILOVER_MANAGER.getLabel())
                  ? step.peers()
                  : step.targets())) {
        throw new UsageException(
            "step %s is not supported for failover.manager sentinel: a fault of the Sentinel's link to the new primary also hits replication; use sentinel-quorum"
                .formatted(step.name()));
      }
      Optional<FaultStep> bypassedStep = bypass.findBypassedStep();
      if (failureDuration.compareTo(detectionTimeout) >= 0
          && bypassedStep.isPresent()
          && mayReplaceNewPrimary(binding, step)) {
        throw new UsageException(
            "step %s must end before step %s under failover.manager sentinel: after a failover, replication takes the Sentinel's route; use sentinel-quorum"
                .formatted(bypassedStep.get().name(), step.name()));
      }
      bypass.recordStep(step);
      Duration duration =
          step.duration() == null || step.durationFrom() != null
              ? detectionTimeout
              : step.duration();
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

  private static boolean mayReplaceNewPrimary(TargetBinding binding, FaultStep step) {
    return step.action() == Action.SWITCHOVER
        || (step.canCauseFailure()
            && !step.hasImpact(ActionProperties.Impact.NONE)
            && !List.of("primary", "former-primary").containsAll(step.targets())
            && Stream.concat(
                    binding.resolveTargets(step).stream(), binding.resolvePeers(step).stream())
                .anyMatch(process -> binding.getRole(process) == Role.DATABASE));
  }

  /** An empty list of peers selects every process. */
  private static boolean mayNameNewPrimary(List<String> selectors) {
    return selectors.isEmpty()
        || !List.of("primary", "former-primary", "current-replica", "current-replicas")
            .containsAll(selectors);
  }

  static boolean affectsLink(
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
