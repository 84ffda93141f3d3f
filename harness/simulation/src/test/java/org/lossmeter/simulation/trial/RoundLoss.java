package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * The true loss of one round: the acks that a new primary lacked for the first time. A primary
 * counts if it ends the round, or if the ledger holds one of its acks.
 */
record RoundLoss(long endNanos, Set<Integer> writeIds) {
  /** Returns one element for each of {@code ends}. */
  static List<RoundLoss> listLosses(GroundTruth truth, List<GroundTruth.RoundEnd> ends) {
    List<RoundLoss> losses = new ArrayList<>();
    Set<Integer> earlierIds = new HashSet<>();
    long startNanos = truth.getLoadStartNanos();
    for (GroundTruth.RoundEnd end : ends) {
      Set<Integer> writeIds = new HashSet<>(end.missingWriteIds());
      for (GroundTruth.Promotion promotion : truth.listPromotions()) {
        if (promotion.startNanos() > startNanos && promotion.startNanos() <= end.nanos()) {
          listLackedAcks(truth, promotion).forEach(ack -> writeIds.add(ack.writeId()));
        }
      }
      writeIds.addAll(truth.listHiddenAcks(end.nanos()));
      writeIds.removeAll(earlierIds);
      earlierIds.addAll(writeIds);
      losses.add(new RoundLoss(end.nanos(), writeIds));
      startNanos = end.nanos();
    }
    return losses;
  }

  /**
   * Returns the acks of earlier primaries that {@code promotion} lacked while it served clients. A
   * node that restarts in an older term is still an earlier primary.
   */
  static List<GroundTruth.Ack> listLackedAcks(GroundTruth truth, GroundTruth.Promotion promotion) {
    return listLackedAcks(truth, promotion, truth.findLastAckIndex(promotion).orElse(0));
  }

  static List<GroundTruth.Ack> listLackedAcks(
      GroundTruth truth, GroundTruth.Promotion promotion, int lastAckIndex) {
    return truth.getAcks().subList(0, lastAckIndex).stream()
        .filter(
            ack ->
                ack.primary().startNanos() < promotion.startNanos()
                    || ack.primary().term() < promotion.term())
        .filter(ack -> !promotion.inheritedWriteIds().contains(ack.writeId()))
        .toList();
  }

  @Override
  public String toString() {
    return writeIds.size() + " lost acks by " + endNanos / Simulator.MILLISECOND + " ms";
  }
}
