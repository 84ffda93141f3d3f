package org.lossmeter.rules.trial;

import static org.lossmeter.rules.trial.Intervals.createInterval;
import static org.lossmeter.rules.trial.Intervals.unite;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.history.LoadSample;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.ProbeSample;
import org.lossmeter.recording.history.RoundSamples;

/** Looks up one round's samples as sets of times. It draws no conclusion. Immutable. */
final class LoadTimeline {
  private final RoundSamples samples;
  private final boolean saturating;
  private final Map<String, List<LoadSample>> loadByWorker;
  private final Map<String, List<ProbeSample>> probesByWorker;

  LoadTimeline(RoundSamples samples) {
    this(samples, /* saturating= */ false);
  }

  /** With {@code saturating}, the samples' acks include those of writes beyond the schedule. */
  LoadTimeline(RoundSamples samples, boolean saturating) {
    this.saturating = saturating;
    this.samples = samples;
    loadByWorker =
        samples.loadSamples().stream().collect(Collectors.groupingBy(LoadSample::worker));
    probesByWorker =
        samples.probeSamples().stream().collect(Collectors.groupingBy(ProbeSample::worker));
  }

  Set<String> listWorkers() {
    return loadByWorker.keySet();
  }

  List<LoadSample> listSamples(String worker) {
    return loadByWorker.getOrDefault(worker, List.of());
  }

  /** Returns when any worker received acks from {@code node}. */
  RangeSet findAckTimes(String node) {
    return selectLoad(
        samples.loadSamples(), sample -> sample.acknowledgedByNode().containsKey(node));
  }

  /** Returns when {@code node} acknowledged writes of {@code worker}, or refused its probes. */
  RangeSet findReplyTimes(String worker, String node) {
    return selectLoad(listSamples(worker), sample -> sample.acknowledgedByNode().containsKey(node))
        .union(findProbeTimes(worker, node, probe -> probe.reply() == ProbeReply.REFUSED));
  }

  /** Returns when {@code worker} ran, and had no write to send. */
  RangeSet findUnscheduledTimes(String worker) {
    return selectLoad(listSamples(worker), sample -> sample.scheduled() == 0);
  }

  RangeSet findProbeTimes(String worker, String node, Predicate<ProbeSample> condition) {
    return unite(
        probesByWorker.getOrDefault(worker, List.of()).stream()
            .filter(probe -> probe.node().equals(node) && condition.test(probe))
            .map(probe -> createInterval(probe.sentMillis(), probe.endMillis() + 1)));
  }

  /** Returns the milliseconds of the interval's scheduled load that no node acknowledged. */
  long computeUnacknowledgedMillis(long startMillis, long endMillis) {
    double expectedCount = 0;
    double ackCount = 0;
    for (LoadSample sample : samples.loadSamples()) {
      double share = computeOverlapShare(sample, startMillis, endMillis);
      long expected = sample.scheduled() - sample.stalled();
      expectedCount += share * (double) expected;
      // Extra acks do not make up for the idle time of another sample.
      ackCount +=
          share
              * (double) (saturating ? Math.min(expected, sample.countAcks()) : sample.countAcks());
    }
    return Math.round(
        (double) (endMillis - startMillis)
            * (expectedCount - ackCount)
            / Math.max(1, expectedCount));
  }

  /**
   * Returns the scheduled writes of the interval by which {@code node} was behind at its end. Acks
   * beyond the schedule compensate for an earlier shortfall, and for no later one.
   */
  long computeBacklogCount(String node, long startMillis, long endMillis) {
    double totalCount = 0;
    for (List<LoadSample> load : loadByWorker.values()) {
      double backlogCount = 0;
      for (LoadSample sample : load) {
        long missingCount =
            sample.scheduled()
                - sample.stalled()
                - sample.acknowledgedByNode().getOrDefault(node, 0L);
        double share = computeOverlapShare(sample, startMillis, endMillis);
        backlogCount = Math.max(0, backlogCount + share * (double) missingCount);
      }
      totalCount += backlogCount;
    }
    return Math.round(totalCount);
  }

  private static double computeOverlapShare(LoadSample sample, long startMillis, long endMillis) {
    long overlapMillis =
        Math.min(endMillis, sample.endMillis()) - Math.max(startMillis, sample.startMillis());
    return overlapMillis > 0
        ? (double) overlapMillis / (sample.endMillis() - sample.startMillis())
        : 0;
  }

  private static RangeSet selectLoad(List<LoadSample> load, Predicate<LoadSample> condition) {
    return unite(
        load.stream()
            .filter(condition)
            .map(sample -> createInterval(sample.startMillis(), sample.endMillis())));
  }
}
