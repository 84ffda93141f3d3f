package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.control.RestoreLimits;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.ClusterSteps;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.TrialSettings;

/**
 * The time after which the coordinator abandons an attempt. The controller has its own deadline for
 * each phase, so this one expires only if the controller hangs or all machines are lost. Not
 * thread-safe.
 */
final class AttemptDeadline {
  /** Covers set-up, seal and recording. */
  private static final Duration FIXED_ALLOWANCE = Duration.ofMinutes(10);

  private static final Duration RATE_SEARCH_ALLOWANCE = Duration.ofMinutes(2);

  /** Covers a step that waits for an operator, a hook or a server's start. */
  private static final Duration BLOCKING_STEP_ALLOWANCE = Duration.ofMinutes(5);

  /** Covers the {@code heal} and {@code restore} hooks, which precede the catch-up. */
  private static final Duration RESTORE_HOOK_ALLOWANCE = Duration.ofMinutes(15);

  private static final Set<Action> BLOCKING_ACTIONS =
      Set.of(Action.EXTERNAL, Action.RESTART, Action.WIPE, Action.SNAPSHOT, Action.SWITCHOVER);

  /** Each further election restarts the settle time, and a read that overlaps one is repeated. */
  private static final int MAX_SETTLE_COUNT = 4;

  private final TrialSettings settings;
  private final Duration stepTimeoutSum;
  private Duration loadDuration;
  private long sentCount;
  private int round = 1;
  private boolean restoreExtended;

  AttemptDeadline(TrialSettings settings) {
    this.settings = settings;
    this.stepTimeoutSum =
        Stream.concat(
                settings.fault().steps().stream(),
                settings.harnessFaults().stream().flatMap(fault -> fault.steps().stream()))
            .map(step -> computeStepTimeout(settings, step))
            .reduce(Duration.ZERO, Duration::plus);
    this.loadDuration =
        Collections.max(List.of(settings.load().computeDuration(), settings.computeFaultOffset()));
  }

  /**
   * Outages and a measured rate prolong {@code load.writes}, so the deadline follows its progress.
   */
  void recordProgress(long newSentCount, Duration elapsed) {
    Long writeCount = settings.load().writes();
    if (writeCount != null && sentCount < Math.min(newSentCount, writeCount)) {
      loadDuration = Collections.max(List.of(loadDuration, elapsed));
    }
    sentCount = newSentCount;
  }

  /** The load runs until the last round, so each further round gets the time of a whole fault. */
  void recordRound(int newRound, Duration elapsed) {
    if (newRound > round) {
      round = newRound;
      restoreExtended = false;
      loadDuration = Collections.max(List.of(loadDuration, elapsed));
    }
  }

  /** The controller has seen a replica catch up, so the current round's restore did not hang. */
  void recordRestoreExtension() {
    restoreExtended = true;
  }

  /** Allows half the load's duration for replica catch-up and the final read. */
  Duration computeTimeout() {
    FailoverSettings failover = settings.failover();
    Duration phases =
        FIXED_ALLOWANCE
            .plus(settings.load().autoRate() ? RATE_SEARCH_ALLOWANCE : Duration.ZERO)
            .plus(restoreExtended ? RestoreLimits.MAX_EXTENSION : Duration.ZERO)
            .plus(hasRestoreHook() ? RESTORE_HOOK_ALLOWANCE : Duration.ZERO)
            .plus(loadDuration)
            .plus(loadDuration.dividedBy(2))
            .plus(settings.load().computeOutcomeTimeout())
            .plus(failover.deadline().plus(failover.settleTime()).multipliedBy(MAX_SETTLE_COUNT));
    return phases.plus(stepTimeoutSum);
  }

  private boolean hasRestoreHook() {
    return settings.database().cluster() != null && settings.fault().count() > 1;
  }

  /** Any step's effect may be held, or its condition awaited, until {@code failover.deadline}. */
  private static Duration computeStepTimeout(TrialSettings settings, FaultStep step) {
    return settings
        .failover()
        .deadline()
        .plus(Objects.requireNonNullElse(step.duration(), Duration.ZERO))
        .plus(
            BLOCKING_ACTIONS.contains(step.action()) || new ClusterSteps(settings).needsHook(step)
                ? BLOCKING_STEP_ALLOWANCE
                : Duration.ZERO);
  }
}
