package org.lossmeter.coordinator.fleet;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Numbers;
import org.lossmeter.coordinator.fleet.MachineStatus.State;
import org.lossmeter.coordinator.placement.MachineLoad;

/**
 * The machines whose last attempt was degraded. Such a machine is idle sooner than the others, so
 * without a backoff it would attract every queued trial. Thread-safe.
 */
public final class SlowMachines {
  private static final Duration FIRST_BACKOFF = Duration.ofMinutes(1);
  private static final Duration MAX_BACKOFF = Duration.ofHours(1);
  private static final int BACKOFF_FACTOR = 4;

  private record Entry(int backoffCount, Duration backoff, long endNanos) {}

  private final Map<Endpoint, Entry> entries = new HashMap<>();
  private final LongSupplier nanoClock;
  private final Consumer<String> log;

  public SlowMachines(LongSupplier nanoClock, Consumer<String> log) {
    this.nanoClock = nanoClock;
    this.log = log;
  }

  /** Attempts that end during a backoff started before it, so they do not prolong it. */
  public synchronized void recordDegradedAttempt(Endpoint agent) {
    Entry previous = entries.get(agent);
    if (previous != null && isInBackoff(previous)) {
      return;
    }
    Duration backoff =
        previous == null
            ? FIRST_BACKOFF
            : Collections.min(List.of(previous.backoff.multipliedBy(BACKOFF_FACTOR), MAX_BACKOFF));
    entries.put(
        agent,
        new Entry(
            previous == null ? 1 : previous.backoffCount + 1,
            backoff,
            nanoClock.getAsLong() + backoff.toNanos()));
    log.accept(findStatus(agent).orElseThrow().formatLine());
  }

  public synchronized void recordHealthyAttempt(Endpoint agent) {
    if (entries.remove(agent) != null) {
      log.accept("Machine " + agent + " has completed a trial, and no longer counts as slow.");
    }
  }

  /** Returns {@code machine} with its {@code backoffCount} and {@code slow} set. */
  public synchronized MachineLoad applyHealth(MachineLoad machine) {
    Entry entry = entries.get(machine.agent());
    return entry == null
        ? machine
        : machine.withBackoffCount(entry.backoffCount).withSlow(isInBackoff(entry));
  }

  synchronized Optional<MachineStatus> findStatus(Endpoint agent) {
    return Optional.ofNullable(entries.get(agent))
        .map(
            entry ->
                isInBackoff(entry)
                    ? new MachineStatus(
                        agent,
                        State.SLOW,
                        "an attempt was degraded there, so trials avoid it for "
                            + Numbers.formatCount(entry.backoff.toMinutes(), "minute"))
                    : new MachineStatus(
                        agent,
                        State.ON_PROBATION,
                        "it was slow, so it takes only trials that fit on no other machine"));
  }

  private boolean isInBackoff(Entry entry) {
    return nanoClock.getAsLong() - entry.endNanos < 0;
  }
}
