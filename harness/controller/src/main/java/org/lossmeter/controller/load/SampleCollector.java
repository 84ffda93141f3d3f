package org.lossmeter.controller.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.load.WorkerSamples;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.recording.history.ProbeSample;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.history.StatusGap;

/**
 * Collects one round's samples. Workers retain theirs, so a controller that was stopped or replaced
 * misses none. It still polls, because a worker's samples end with its process.
 */
public final class SampleCollector {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(1);

  /** Covers the samples that a worker was still extending at its previous reply. */
  private static final long OVERLAP_MILLIS = 1_000;

  /** Limits the controller's memory for a round. A longer one lacks its last samples. */
  private static final int MAX_SAMPLE_COUNT = 60_000;

  private final TrialContext context;
  private final long startMillis;
  private final Map<Source, Samples> samplesBySource = new LinkedHashMap<>();
  private final Map<String, Long> fetchMillisByWorker = new HashMap<>();
  private final Map<String, CompletableFuture<?>> requestByWorker = new HashMap<>();
  private final Map<LastReply, StatusGap> statusGaps = new LinkedHashMap<>();
  private int sampleCount;
  private boolean finished;

  private record Source(String worker, int incarnation) {}

  private record LastReply(String node, long millis) {}

  private record ProbeKey(String node, long sentMillis) {}

  /** The samples of one worker process, on its own clock. */
  private static final class Samples {
    final Map<Long, LoadSample> loadByStart = new TreeMap<>();
    final Map<ProbeKey, ProbeSample> probes = new LinkedHashMap<>();

    /** The controller's time minus the worker's, from the reply that was fastest. */
    long offsetMillis = Long.MAX_VALUE;

    int countSamples() {
      return loadByStart.size() + probes.size();
    }
  }

  /** Polls until {@link #finishCollection}. The first injection is at {@code injectionMillis}. */
  public SampleCollector(TrialContext context, long injectionMillis) {
    this.context = context;
    this.startMillis =
        injectionMillis
            - (context.plan().settings().load().isSaturating()
                ? RoundSamples.SATURATING_LEAD_MILLIS
                : RoundSamples.LEAD_MILLIS);
    context
        .timers()
        .repeatInBackground(
            context.workers().getPollInterval(),
            () -> {
              if (!finished) {
                pollSamples();
              }
              return CompletableFuture.completedFuture(finished);
            });
  }

  /** Requests the new samples, without waiting for them. */
  private void pollSamples() {
    recordStatusGaps();
    for (String worker : context.workers().listNames()) {
      requestByWorker.compute(
          worker, (unused, last) -> last == null || last.isDone() ? fetchSamples(worker) : last);
    }
  }

  /** Returns the samples until now, except those of a worker that no longer replies. */
  public CompletableFuture<RoundSamples> finishCollection(Map<String, Long> holdMillisByStep) {
    finished = true;
    recordStatusGaps();
    long endMillis = context.clock().getMillis();
    return Futures.awaitAll(context.workers().listNames().stream().map(this::fetchSamples))
        .handle((unused, failure) -> joinSamples(endMillis, holdMillisByStep));
  }

  private CompletableFuture<?> fetchSamples(String worker) {
    long requestMillis = context.clock().getMillis();
    long maxAgeMillis =
        requestMillis
            - fetchMillisByWorker.getOrDefault(worker, startMillis)
            + REPLY_TIMEOUT.toMillis()
            + OVERLAP_MILLIS;
    return context
        .timers()
        .awaitReply(
            context
                .workers()
                .getWorker(worker)
                .listSamples(maxAgeMillis, /* endPeriod= */ finished),
            REPLY_TIMEOUT)
        .thenAccept(
            reply -> {
              fetchMillisByWorker.merge(worker, requestMillis, Math::max);
              addSamples(worker, reply);
            });
  }

  private void addSamples(String worker, WorkerSamples reply) {
    if (sampleCount > MAX_SAMPLE_COUNT) {
      return;
    }
    Samples samples =
        samplesBySource.computeIfAbsent(
            new Source(worker, reply.incarnation()), unused -> new Samples());
    sampleCount -= samples.countSamples();
    samples.offsetMillis =
        Math.min(samples.offsetMillis, context.clock().getMillis() - reply.nowMillis());
    reply.loadSamples().forEach(sample -> samples.loadByStart.put(sample.startMillis(), sample));
    reply
        .probeSamples()
        .forEach(
            sample -> samples.probes.put(new ProbeKey(sample.node(), sample.sentMillis()), sample));
    sampleCount += samples.countSamples();
  }

  private void recordStatusGaps() {
    long nowMillis = context.clock().getMillis();
    for (String node : context.monitor().listUnreachableNodes()) {
      long replyMillis = context.monitor().getLastReplyMillis(node);
      statusGaps.merge(
          new LastReply(node, replyMillis),
          new StatusGap(
              node,
              context.monitor().hasGapSince(replyMillis) ? nowMillis : replyMillis,
              nowMillis),
          (first, last) -> new StatusGap(node, first.startMillis(), last.endMillis()));
    }
  }

  private RoundSamples joinSamples(long endMillis, Map<String, Long> holdMillisByStep) {
    List<LoadSample> load = new ArrayList<>();
    List<ProbeSample> probes = new ArrayList<>();
    for (Samples samples : samplesBySource.values()) {
      samples
          .loadByStart
          .values()
          .forEach(each -> load.add(each.shiftMillis(samples.offsetMillis)));
      samples.probes.values().forEach(each -> probes.add(each.shiftMillis(samples.offsetMillis)));
    }
    load.removeIf(sample -> sample.endMillis() < startMillis);
    probes.removeIf(sample -> sample.endMillis() < startMillis);
    return new RoundSamples(
        endMillis,
        load,
        probes,
        List.copyOf(statusGaps.values()),
        holdMillisByStep,
        new PlannedHolds(context.plan().settings()).findCancelMillis());
  }
}
