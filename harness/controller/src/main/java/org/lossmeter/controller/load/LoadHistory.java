package org.lossmeter.controller.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lossmeter.control.LoadSample;
import org.lossmeter.load.SlotCounters;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.recording.observation.LoadObservation;

/**
 * The workers' counters over time. They steer the trial and show whether the load was offered; the
 * counts of writes come from the ledger alone.
 */
public final class LoadHistory {
  private static final int MIN_SAMPLE_LIMIT = 600;
  private static final int MAX_SAMPLE_LIMIT = 12_000;
  private static final int SAMPLES_PER_ROUND = 100;

  private final int sampleLimit;

  private final Map<String, WorkerStatus> statusByWorker = new TreeMap<>();
  private final Map<String, WorkerStatus> statusByStream = new TreeMap<>();
  private final Map<String, WorkerStatus> firstStatusByStream = new TreeMap<>();
  private List<LoadSample> samples = new ArrayList<>();
  private long sampleIntervalMillis = 100;

  LoadHistory(int roundCount) {
    sampleLimit =
        Math.max(MIN_SAMPLE_LIMIT, Math.min(MAX_SAMPLE_LIMIT, SAMPLES_PER_ROUND * roundCount));
  }

  void recordStatus(String worker, WorkerStatus status) {
    if (statusByWorker.put(worker, status) == null) {
      // Earlier sums lack this worker's counters, which a successor would plot as one burst.
      samples.clear();
    }
    statusByStream.put(formatStream(worker, status), status);
    firstStatusByStream.putIfAbsent(formatStream(worker, status), status);
  }

  /**
   * Sums {@code replies} and the last status of every other worker process.
   *
   * @param dueSlots the lower limit of the scheduled slots, which covers silent and dead workers
   */
  LoadObservation createObservation(long millis, long dueSlots, Map<String, WorkerStatus> replies) {
    Map<String, WorkerStatus> byWorker = new TreeMap<>(statusByWorker);
    Map<String, WorkerStatus> byStream = new TreeMap<>(statusByStream);
    byWorker.putAll(replies);
    replies.forEach((worker, status) -> byStream.put(formatStream(worker, status), status));
    Map<String, Long> acknowledgedByNode = new TreeMap<>();
    for (WorkerStatus status : byStream.values()) {
      status
          .acknowledgedByNode()
          .forEach((node, count) -> acknowledgedByNode.merge(node, count, Long::sum));
    }
    return new LoadObservation(
        millis,
        Math.max(dueSlots, sumCounter(byWorker, WorkerStatus::scheduledSlots)),
        sumCounter(byStream, status -> status.offeredSlots() - status.skipped()),
        sumCounter(byStream, WorkerStatus::skipped),
        sumCounter(byStream, status -> status.slots().stalled()),
        sumCounter(byStream, WorkerStatus::ledgerStallMillis),
        acknowledgedByNode);
  }

  SlotCounters sumSlots() {
    return statusByStream.values().stream()
        .map(WorkerStatus::slots)
        .reduce(SlotCounters.ZERO, SlotCounters::add);
  }

  public long countLimitRefusals() {
    return sumCounter(statusByStream, WorkerStatus::limitRefusalCount);
  }

  /** Returns the acks of {@code node} since each worker's first reply to this controller. */
  public long countObservedAcks(String node) {
    ToLongFunction<WorkerStatus> counter =
        status -> status.acknowledgedByNode().getOrDefault(node, 0L);
    return sumCounter(statusByStream, counter) - sumCounter(firstStatusByStream, counter);
  }

  public int countKnownWorkers() {
    return statusByWorker.size();
  }

  long countInFlight() {
    return sumCounter(statusByWorker, WorkerStatus::inFlight);
  }

  public LoadSample createSample(long elapsedMillis) {
    return new LoadSample(
        elapsedMillis,
        sumCounter(statusByStream, WorkerStatus::sent),
        sumCounter(statusByStream, WorkerStatus::acknowledged),
        sumCounter(statusByWorker, WorkerStatus::ledgerBacklogBytes));
  }

  public List<LoadSample> getSamples() {
    return List.copyOf(samples);
  }

  public Map<String, WorkerStatus> getStatusByStream() {
    return new TreeMap<>(statusByStream);
  }

  void recordSample(long elapsedMillis) {
    if (!samples.isEmpty()
        && elapsedMillis - samples.get(samples.size() - 1).elapsedMillis() < sampleIntervalMillis) {
      return;
    }
    if (samples.size() == sampleLimit) {
      List<LoadSample> dense = samples;
      samples =
          IntStream.range(0, sampleLimit / 2)
              .mapToObj(index -> dense.get(2 * index))
              .collect(Collectors.toCollection(ArrayList::new));
      sampleIntervalMillis = 2 * (elapsedMillis - dense.get(0).elapsedMillis()) / sampleLimit;
    }
    samples.add(createSample(elapsedMillis));
  }

  private static long sumCounter(
      Map<String, WorkerStatus> statuses, ToLongFunction<WorkerStatus> counter) {
    return statuses.values().stream().mapToLong(counter).sum();
  }

  private static String formatStream(String worker, WorkerStatus status) {
    return worker + "." + status.incarnation();
  }
}
