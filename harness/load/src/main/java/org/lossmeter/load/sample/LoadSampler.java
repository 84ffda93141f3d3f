package org.lossmeter.load.sample;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.load.WorkerSamples;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.settings.LoadSettings;

/**
 * Samples one worker's load, and probes the nodes whose acks are missing. It retains the samples,
 * so that a controller that was stopped or replaced can still fetch them. It performs no I/O of its
 * own, and is confined to the worker's event loop.
 */
public final class LoadSampler {
  private static final long PERIOD_MILLIS = 100;

  /** A longer period means that the worker did not run. */
  private static final long MAX_PERIOD_MILLIS = 250;

  /** Exceeds the time until a replacement controller runs. */
  private static final long RETENTION_MILLIS = 600_000;

  private final String worker;
  private final int incarnation;
  private final boolean saturating;
  private final Supplier<LoadState> stateSource;
  private final LongSupplier clockMillis;
  private final AdmissionProber prober;
  private final Deque<LoadSample> samples = new ArrayDeque<>();
  private LoadState previous = LoadState.INITIAL;
  private long previousMillis;

  /** {@code probeFactory} creates an unconnected probe for a route. */
  public LoadSampler(
      String worker,
      int incarnation,
      LoadSettings load,
      Function<String, AdmissionProbe> probeFactory,
      Supplier<LoadState> stateSource,
      LongSupplier clockMillis) {
    this.stateSource = stateSource;
    this.clockMillis = clockMillis;
    this.worker = worker;
    this.saturating = load.isSaturating();
    this.incarnation = incarnation;
    this.prober = new AdmissionProber(worker, load.timeout().toMillis(), probeFactory, clockMillis);
    this.previousMillis = clockMillis.getAsLong();
  }

  /** Ends the period if it is over at {@code nowMillis}. */
  public void handleTick(long nowMillis) {
    if (nowMillis - previousMillis >= PERIOD_MILLIS) {
      recordSample();
    }
  }

  /** Ends a period, and sends the probes that are due. */
  public void recordSample() {
    long nowMillis = clockMillis.getAsLong();
    LoadState state = stateSource.get();
    if (state.running()) {
      addPeriod(nowMillis, state);
    }
    prober.updateProbes(previous, state, nowMillis - RETENTION_MILLIS);
    previous = state;
    previousMillis = nowMillis;
    while (!samples.isEmpty() && samples.getFirst().endMillis() < nowMillis - RETENTION_MILLIS) {
      samples.removeFirst();
    }
  }

  private void addPeriod(long nowMillis, LoadState state) {
    long scheduledCount = state.scheduled() - previous.scheduled();
    long offeredCount = state.offered() - previous.offered();
    long startMillis = previousMillis;
    if (nowMillis - startMillis > MAX_PERIOD_MILLIS && offeredCount < scheduledCount) {
      // A resumed worker drops its oldest slots.
      long droppedCount = scheduledCount - offeredCount;
      startMillis += (nowMillis - startMillis) * droppedCount / scheduledCount;
      addSample(
          new LoadSample(worker, previousMillis, startMillis, droppedCount, 0, 0, Map.of(), false));
      scheduledCount = offeredCount;
    }
    Map<String, Long> ackCounts = new TreeMap<>(state.acknowledgedByNode());
    ackCounts.replaceAll((node, count) -> count - previous.countAcks(node));
    ackCounts.values().removeIf(count -> count == 0);
    addSample(
        new LoadSample(
            worker,
            startMillis,
            nowMillis,
            scheduledCount,
            offeredCount,
            state.stalled() - previous.stalled(),
            ackCounts,
            state.repliesStalled()));
  }

  private void addSample(LoadSample sample) {
    if (!samples.isEmpty() && canMerge(samples.getLast(), sample)) {
      samples.add(samples.removeLast().extendBy(sample));
    } else if (sample.startMillis() < sample.endMillis()) {
      samples.add(sample);
    }
  }

  /** In one sample, the acks of extra writes would hide a shortfall in another of its periods. */
  private boolean canMerge(LoadSample last, LoadSample next) {
    return last.isContinuedBy(next) && (!saturating || last.lacksAcks() == next.lacksAcks());
  }

  /** See {@link org.lossmeter.load.WorkerApi#listSamples}. */
  public WorkerSamples listSamples(long maxAgeMillis, boolean endPeriod) {
    if (endPeriod && clockMillis.getAsLong() > previousMillis) {
      recordSample();
    }
    long nowMillis = clockMillis.getAsLong();
    long minEndMillis = nowMillis - maxAgeMillis;
    return new WorkerSamples(
        incarnation,
        nowMillis,
        samples.stream().filter(sample -> sample.endMillis() >= minEndMillis).toList(),
        prober.listSamples(minEndMillis));
  }

  /** Returns whether each node in use has admitted or otherwise answered a probe, or timed out. */
  public boolean isProbeSetupDone() {
    return prober.isSetupDone();
  }

  /** Returns why the account cannot send a probe, if a node has denied one. */
  public @Nullable String findSetupFailure() {
    return prober.findSetupFailure();
  }

  /** Closes the probes' connections for good. */
  public void stopProbing() {
    prober.stopProbing();
  }
}
