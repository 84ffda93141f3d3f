package org.lossmeter.rules.trial;

import static org.lossmeter.rules.trial.Intervals.createInterval;
import static org.lossmeter.rules.trial.Intervals.unite;

import java.util.function.Function;
import java.util.function.Predicate;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.ProbeSample;

/**
 * When the commits on one node waited for a reason that belongs to the trial: a replica, as the
 * node reported, or a step of lossmeter's own. Any other wait can hide a loss, because the replicas
 * catch up meanwhile, or the node would have acknowledged writes without them. Immutable.
 */
final class CommitWaits {
  /** How long clients may need to reconnect after an obstacle has ended. */
  static final long RECOVERY_MILLIS = 1_500;

  private final LoadTimeline timeline;
  private final String node;
  private final Function<String, RangeSet> plannedTimes;

  /** When a cancel should have ended a wait for a replica with an ack, and none came. */
  private final RangeSet overdueTimes;

  /** {@code plannedTimes} gives, for a worker, when a step delays its requests or the disk. */
  CommitWaits(RoundLoad round, String node, Function<String, RangeSet> plannedTimes) {
    this.timeline = round.timeline();
    this.node = node;
    this.plannedTimes = plannedTimes;
    Long cancelMillis = round.getSamples().cancelMillis();
    overdueTimes = cancelMillis == null ? new RangeSet() : findOverdueTimes(round, cancelMillis);
  }

  /**
   * Returns when writes of {@code worker} reached the node: it replied, or their commits waited.
   */
  RangeSet findArrivalTimes(String worker) {
    return timeline.findReplyTimes(worker, node).union(findWaitTimes(worker));
  }

  /**
   * Commits that wait together also time out together. Their clients then reconnect with nothing
   * outstanding, which is part of the workload for as long as the node admits probes.
   */
  RangeSet findReconnectTimes(String worker) {
    return unite(
            findWaitTimes(worker)
                .streamRanges()
                .map(wait -> createInterval(wait.last(), wait.last() + RECOVERY_MILLIS)))
        .intersect(
            findAdmittedTimes(
                worker, probe -> probe.outstandingWriteCount() == 0 || probe.replicaWait()))
        .subtract(selectOverdueTimes(worker));
  }

  private RangeSet findWaitTimes(String worker) {
    return findAdmittedTimes(worker, probe -> probe.outstandingWriteCount() > 0)
        .intersect(plannedTimes.apply(worker))
        .union(findReplicaWaitTimes(worker).subtract(selectOverdueTimes(worker)));
  }

  private RangeSet selectOverdueTimes(String worker) {
    return overdueTimes.subtract(plannedTimes.apply(worker));
  }

  private RangeSet findReplicaWaitTimes(String worker) {
    return findAdmittedTimes(
        worker, probe -> probe.outstandingWriteCount() > 0 && probe.replicaWait());
  }

  private RangeSet findOverdueTimes(RoundLoad round, long cancelMillis) {
    RangeSet waits = unite(round.listWorkers().stream().map(this::findReplicaWaitTimes));
    return unite(
        createInterval(0, round.getEndMillis())
            .subtract(timeline.findAckTimes(node))
            .streamRanges()
            .flatMap(
                gap ->
                    waits
                        .intersect(RangeSet.of(gap.first(), gap.last()))
                        .streamRanges()
                        .limit(1)
                        .map(
                            first ->
                                createInterval(first.first() + cancelMillis, gap.last() + 1))));
  }

  private RangeSet findAdmittedTimes(String worker, Predicate<ProbeSample> condition) {
    return timeline.findProbeTimes(
        worker, node, probe -> probe.reply() == ProbeReply.ADMITTED && condition.test(probe));
  }
}
