package org.lossmeter.controller.agents;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.log.LogSequence;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.process.Uptime;

/**
 * Converts one machine's uptime to the load's time. The {@link LoadClock} can lose time at a
 * takeover, so each controller stores its offsets in the ledger, and an event gets the time of the
 * controller that observed the roles when it happened.
 */
final class MachineClock {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

  /** Less than the offset between two clocks that the rules allow for. */
  private static final long MAX_ERROR_MILLIS = 200;

  private static final long UPTIME_RESOLUTION_MILLIS = 10;

  /** Stands for the origin of a controller until it has an accurate sample. */
  private static final Uptime UNKNOWN_ORIGIN = new Uptime("", 0);

  private final AgentPort agent;
  private final Timers timers;
  private final LoadClock clock;
  private final LogSequence<Offset> offsetLog;
  private final NavigableMap<Long, Uptime> originByStartMillis = new TreeMap<>();
  private boolean sampling;
  private long startMillis;
  private @Nullable Offset current;

  /** From {@code startMillis} on, the load's time is the uptime since {@code origin}. */
  record Offset(long startMillis, Uptime origin, long errorMillis) {
    boolean agreesWith(Uptime other, long otherErrorMillis) {
      return origin.bootId().equals(other.bootId())
          && Math.abs(origin.millis() - other.millis()) <= errorMillis + otherErrorMillis;
    }
  }

  MachineClock(
      AgentPort agent, String agentName, Timers timers, LoadClock clock, ControllerLog log) {
    this.agent = agent;
    this.timers = timers;
    this.clock = clock;
    this.offsetLog = new LogSequence<>(log, "clock/" + agentName + "/", Offset.class);
  }

  /** Adopts the offsets of earlier controllers, and stores its own. Requires a running clock. */
  void startSampling() {
    sampling = true;
    startMillis = clock.getMillis();
    offsetLog.recoverValues().forEach(this::addOffset);
    timers.superviseTask(
        timers.pollUntil(SAMPLE_INTERVAL, () -> takeSample().thenApply(unused -> false)));
  }

  /** Returns the uptime at the load's time 0. Fails if no sample was accurate enough. */
  CompletableFuture<Uptime> measureOrigin() {
    return (current == null ? takeSample() : Futures.createCompleted())
        .thenApply(unused -> Optional.ofNullable(current).orElseThrow().origin());
  }

  /**
   * Converts the time of {@code event}, which counts from {@code origin}. The time that a takeover
   * lost becomes the last millisecond before it.
   */
  Event convertEvent(Event event, Uptime origin) {
    boolean pause = event.kind().equals(EventKinds.AGENT_PAUSED);
    // Each round converts all earlier events, which a single offset leaves as they are.
    boolean unchanged =
        originByStartMillis.size() == 1 && originByStartMillis.containsValue(origin);
    if ((unchanged && !pause) || !event.details().containsKey(Event.MILLIS)) {
      return event;
    }
    Event converted = event.withMillis(convertMillis(event.readNumber(Event.MILLIS, 0), origin));
    return pause
        ? converted.withNumber(
            EventKinds.PAUSE_START_MILLIS, convertMillis(event.readStartMillis(), origin))
        : converted;
  }

  private long convertMillis(long millisFromOrigin, Uptime origin) {
    long millis = millisFromOrigin;
    long uptimeMillis = origin.millis() + millis;
    long maxMillis = Long.MAX_VALUE;
    for (Map.Entry<Long, Uptime> offset : originByStartMillis.descendingMap().entrySet()) {
      if (offset.getValue().bootId().equals(origin.bootId())) {
        millis = Math.min(uptimeMillis - offset.getValue().millis(), maxMillis);
        if (millis >= offset.getKey()) {
          break;
        }
        maxMillis = offset.getKey() - 1;
      }
    }
    return millis;
  }

  /** Returns the start of the first controller without an accurate sample, or the maximum. */
  long findMeasuredEndMillis() {
    return originByStartMillis.entrySet().stream()
        .filter(offset -> offset.getValue().equals(UNKNOWN_ORIGIN))
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private CompletableFuture<Void> takeSample() {
    long requestMillis = clock.getMillis();
    return timers
        .awaitReply(agent.readUptime(), Duration.ofMillis(2 * MAX_ERROR_MILLIS))
        .thenAccept(uptime -> recordSample(uptime, requestMillis))
        .exceptionally(failure -> null)
        .thenRun(
            () -> {
              if (!originByStartMillis.containsKey(startMillis)) {
                saveOffset(new Offset(startMillis, UNKNOWN_ORIGIN, 0));
              }
            });
  }

  /** The agent read {@code uptime} between {@code requestMillis} and now. */
  private void recordSample(Uptime uptime, long requestMillis) {
    long halfMillis = (clock.getMillis() - requestMillis) / 2;
    long errorMillis = halfMillis + UPTIME_RESOLUTION_MILLIS;
    if (errorMillis > MAX_ERROR_MILLIS) {
      return;
    }
    Uptime origin = new Uptime(uptime.bootId(), uptime.millis() - requestMillis - halfMillis);
    if (current == null) {
      saveOffset(new Offset(startMillis, origin, errorMillis));
    } else if (!current.agreesWith(origin, errorMillis)) {
      saveOffset(new Offset(requestMillis, origin, errorMillis));
    } else if (2 * errorMillis <= current.errorMillis()) {
      saveOffset(new Offset(current.startMillis(), origin, errorMillis));
    }
  }

  private void saveOffset(Offset offset) {
    current = offset.origin().equals(UNKNOWN_ORIGIN) ? null : offset;
    addOffset(offset);
    if (sampling) {
      timers.superviseTask(offsetLog.appendValue(offset));
    }
  }

  private void addOffset(Offset offset) {
    originByStartMillis.put(offset.startMillis(), offset.origin());
  }
}
