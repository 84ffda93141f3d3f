package org.lossmeter.controller.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.TimeoutAction;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.LinkActions;
import org.lossmeter.settings.action.ProcessActions;

/** Computes for how long the steps and the clients' settings let a request wait. */
public record PlannedHolds(TrialSettings settings) {
  /** The most bytes of earlier writes that a connection sends before it awaits a reply. */
  private static final long MAX_PIPELINED_BYTES = 64 << 10;

  public Map<String, Long> computeHoldMillis(List<FaultStep> steps) {
    Map<String, Long> holdMillisByStep = new HashMap<>();
    for (FaultStep step : steps) {
      findHoldMillis(step)
          .ifPresent(millis -> holdMillisByStep.merge(step.name(), millis, Math::max));
    }
    return holdMillisByStep;
  }

  /** Returns {@link RoundSamples#cancelMillis}. */
  @Nullable Long findCancelMillis() {
    LoadSettings load = settings.load();
    return load.onTimeout() != TimeoutAction.CLOSE
            && settings.database().resolveType().mayAcknowledgeCancelledCommit()
        ? load.timeout().toMillis()
        : null;
  }

  /** Packet loss has none, because it delays each connection by its own, unbounded time. */
  private Optional<Long> findHoldMillis(FaultStep step) {
    if (step.describeAction().evidence() == ActionProperties.Evidence.DISK_OPERATIONS) {
      return settings.database().resolveType().blocksDuringFsync()
          ? Optional.of(
              step.findParameters(DiskActions.Delay.class)
                  .map(delay -> delay.delay().toMillis())
                  .orElse(RoundSamples.UNLIMITED_HOLD))
          : Optional.empty();
    }
    return step.findParameters(LinkActions.Delay.class)
        .map(LinkActions.Delay::delay)
        .or(
            () ->
                step.findParameters(ProcessActions.PeriodicPause.class)
                    .map(ProcessActions.PeriodicPause::delay))
        .or(() -> step.findParameters(LinkActions.Limit.class).map(this::computeTransmissionTime))
        .map(Duration::toMillis);
  }

  private Duration computeTransmissionTime(LinkActions.Limit limit) {
    LoadSettings load = settings.load();
    long commitBytes =
        (long) load.computeMaxPayloadBytes()
            * Objects.requireNonNullElse(load.writesPerCommit(), 1);
    return Duration.ofSeconds(MAX_PIPELINED_BYTES + commitBytes).dividedBy(limit.bandwidth());
  }
}
