package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.recording.history.LoadSample;

/**
 * How much of its scheduled load a group of workers offered over time. Each worker counts with its
 * share of the group's rate. A time that no sample covers counts as dropped. Immutable.
 */
final class OfferedLoad {

  private static final long OUTAGE_WINDOW_MILLIS = 2_000;

  /** The state from one sample boundary to the next. Shares are of the group's whole load. */
  private record Segment(
      double offeredMillisBefore, double offeredShare, double answerableShare, int stalledCount) {
    static final Segment NONE = new Segment(0, 0, 0, 0);

    Segment add(Segment other) {
      return new Segment(
          offeredMillisBefore + other.offeredMillisBefore,
          offeredShare + other.offeredShare,
          answerableShare + other.answerableShare,
          stalledCount + other.stalledCount);
    }

    Segment negate() {
      return new Segment(-offeredMillisBefore, -offeredShare, -answerableShare, -stalledCount);
    }
  }

  private final NavigableMap<Long, Segment> segments = new TreeMap<>();

  OfferedLoad(LoadTimeline timeline, List<String> workers) {
    double[] shares = computeShares(workers.stream().map(timeline::listSamples).toList());
    for (int index = 0; index < shares.length; index++) {
      for (LoadSample sample : timeline.listSamples(workers.get(index))) {
        double offered = 1 - (double) sample.countDropped() / Math.max(1, sample.scheduled());
        Segment change =
            sample.repliesStalled()
                ? new Segment(0, shares[index] * offered, 0, 1)
                : new Segment(0, shares[index] * offered, shares[index], 0);
        segments.merge(sample.startMillis(), change, Segment::add);
        segments.merge(sample.endMillis(), change.negate(), Segment::add);
      }
    }
    Segment state = Segment.NONE;
    long previousMillis = 0;
    for (Map.Entry<Long, Segment> entry : segments.entrySet()) {
      double offeredMillis = state.offeredShare() * (double) (entry.getKey() - previousMillis);
      state = state.add(entry.getValue()).add(new Segment(offeredMillis, 0, 0, 0));
      entry.setValue(state);
      previousMillis = entry.getKey();
    }
  }

  /** A worker without a scheduled write in its samples gets the mean rate of the others. */
  private static double[] computeShares(List<List<LoadSample>> samplesByWorker) {
    List<Double> rates = samplesByWorker.stream().map(OfferedLoad::computeRate).toList();
    double meanRate =
        rates.stream()
            .mapToDouble(Double::doubleValue)
            .filter(rate -> rate > 0)
            .average()
            .orElse(1);
    return rates.stream()
        .mapToDouble(rate -> (rate > 0 ? rate : meanRate) / (meanRate * rates.size()))
        .toArray();
  }

  private static double computeRate(List<LoadSample> samples) {
    long lengthMillis =
        samples.stream().mapToLong(sample -> sample.endMillis() - sample.startMillis()).sum();
    return (double) samples.stream().mapToLong(LoadSample::scheduled).sum()
        / Math.max(1, lengthMillis);
  }

  /** Returns the milliseconds of the interval's load that the workers did not offer. */
  long computeDroppedMillis(long startMillis, long endMillis) {
    return endMillis
        - startMillis
        - Math.round(sumOfferedMillis(endMillis) - sumOfferedMillis(startMillis));
  }

  private double sumOfferedMillis(long untilMillis) {
    Map.Entry<Long, Segment> entry = segments.floorEntry(untilMillis);
    return entry == null
        ? 0
        : entry.getValue().offeredMillisBefore()
            + entry.getValue().offeredShare() * (double) (untilMillis - entry.getKey());
  }

  /** Returns the most milliseconds of load that were dropped within any 2 s of the interval. */
  long computeOutageMillis(long startMillis, long endMillis) {
    return Stream.concat(segments.keySet().stream(), Stream.of(startMillis, endMillis))
        .flatMap(boundary -> Stream.of(boundary, boundary - OUTAGE_WINDOW_MILLIS))
        .filter(millis -> millis >= startMillis && millis < endMillis)
        .mapToLong(
            millis ->
                computeDroppedMillis(millis, Math.min(endMillis, millis + OUTAGE_WINDOW_MILLIS)))
        .max()
        .orElse(0);
  }

  /**
   * Returns whether {@code conditions} withheld almost all replies at some time of the interval.
   */
  boolean wereRepliesStalled(long startMillis, long endMillis) {
    Long firstMillis = segments.lowerKey(startMillis);
    return segments
        .subMap(
            firstMillis == null ? startMillis : firstMillis,
            true,
            Math.max(startMillis, endMillis),
            true)
        .values()
        .stream()
        .anyMatch(
            state ->
                state.stalledCount() > 0
                    && state.answerableShare() < LoadSample.NEGLIGIBLE_LOAD_SHARE);
  }
}
