package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.PowerClock;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.CutSkew;

/**
 * One power cut of several machines. It measures the offsets of their clocks, schedules one instant
 * on all of them, and then reads when each has lost power.
 */
final class SynchronizedCut {
  private static final int SAMPLE_COUNT = 8;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  /** Beyond a round trip, the time that a busy agent has to store the schedule. */
  private static final long LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final AgentGroup agents;
  private final Timers timers;
  private final BoundStep part;
  private final List<AgentPort> hosts;
  private final Map<AgentPort, Offset> offsets = new HashMap<>();

  /** The bounds of a machine's clock minus the controller's. */
  private record Offset(String bootId, long minNanos, long maxNanos) {
    /** Agents that share a clock get the same offset, whose error then cancels out. */
    Offset narrowWith(Offset other) {
      Offset common =
          new Offset(
              bootId, Math.max(minNanos, other.minNanos), Math.min(maxNanos, other.maxNanos));
      return bootId.equals(other.bootId) && common.minNanos <= common.maxNanos ? common : this;
    }

    long computeErrorNanos() {
      return (maxNanos - minNanos) / 2;
    }

    long estimateNanos() {
      return minNanos + computeErrorNanos();
    }
  }

  SynchronizedCut(TrialContext context, BoundStep part) {
    this.agents = context.agents();
    this.timers = context.timers();
    this.part = part;
    this.hosts = agents.getHosts(part.targets());
  }

  /** A clock that cannot be read does not keep {@code sender} from cutting the power. */
  CompletableFuture<CutSkew> removePower(Function<BoundStep, CompletableFuture<Void>> sender) {
    return timers
        .awaitReply(Futures.awaitAll(hosts.stream().map(this::sampleClock)), READ_TIMEOUT)
        .handle((unused, failure) -> failure == null ? scheduleCut() : Map.<String, Long>of())
        .thenCompose(
            schedule -> {
              long requestNanos = timers.getNanos();
              return sender
                  .apply(part.withPowerRemoval(schedule))
                  .thenCompose(unused -> measureSkew(timers.getNanos() - requestNanos));
            });
  }

  private CompletableFuture<Void> sampleClock(AgentPort host) {
    return Futures.runInOrder(
        IntStream.range(0, SAMPLE_COUNT).boxed().toList(),
        unused -> {
          long requestNanos = timers.getNanos();
          return host.readPowerClock()
              .thenAccept(
                  clock ->
                      offsets.merge(
                          host,
                          new Offset(
                              clock.bootId(),
                              clock.nanos() - timers.getNanos(),
                              clock.nanos() - requestNanos),
                          (earlier, latest) -> latest.narrowWith(earlier)));
        });
  }

  private Map<String, Long> scheduleCut() {
    List<Offset> measured = hosts.stream().map(this::getOffset).toList();
    offsets.replaceAll((host, offset) -> measured.stream().reduce(offset, Offset::narrowWith));
    long roundTripNanos =
        2 * measured.stream().mapToLong(Offset::computeErrorNanos).max().orElse(0);
    long cutNanos = timers.getNanos() + roundTripNanos + LEAD_NANOS;
    Map<String, Long> schedule = new HashMap<>();
    for (String target : part.targets()) {
      schedule.put(target, cutNanos + getOffset(agents.getHost(target)).estimateNanos());
    }
    return schedule;
  }

  /** Every machine lost power within {@code requestNanos}, the duration of the request. */
  private CompletableFuture<CutSkew> measureSkew(long requestNanos) {
    long requestMicros = TimeUnit.NANOSECONDS.toMicros(requestNanos);
    return timers
        .awaitReply(
            Futures.collectResults(hosts.stream().map(AgentPort::readPowerClock).toList()),
            READ_TIMEOUT)
        .handle(
            (clocks, failure) ->
                failure == null && offsets.size() == hosts.size()
                    ? computeSkew(clocks)
                    : new CutSkew(requestMicros, requestMicros));
  }

  private CutSkew computeSkew(List<PowerClock> clocks) {
    long boundNanos = 0;
    long wallClockNanos = 0;
    for (int first = 0; first < hosts.size(); first++) {
      for (int second = 0; second < first; second++) {
        Offset firstOffset = getOffset(hosts.get(first));
        Offset secondOffset = getOffset(hosts.get(second));
        long estimateNanos =
            Math.abs(
                (clocks.get(first).lastCutNanos() - firstOffset.estimateNanos())
                    - (clocks.get(second).lastCutNanos() - secondOffset.estimateNanos()));
        long errorNanos =
            firstOffset.equals(secondOffset)
                ? 0
                : firstOffset.computeErrorNanos() + secondOffset.computeErrorNanos();
        long epochDistanceNanos =
            Math.abs(
                clocks.get(first).computeLastCutEpochNanos()
                    - clocks.get(second).computeLastCutEpochNanos());
        boundNanos = Math.max(boundNanos, estimateNanos + errorNanos);
        wallClockNanos = Math.max(wallClockNanos, Math.max(estimateNanos, epochDistanceNanos));
      }
    }
    return new CutSkew(
        TimeUnit.NANOSECONDS.toMicros(boundNanos), TimeUnit.NANOSECONDS.toMicros(wallClockNanos));
  }

  private Offset getOffset(AgentPort host) {
    return Objects.requireNonNull(offsets.get(host));
  }
}
