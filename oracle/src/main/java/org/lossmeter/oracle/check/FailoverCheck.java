package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import org.lossmeter.oracle.tap.ConnectionRecord;

/** Compares the verdict with the roles that the nodes reported and the acks that they gave. */
final class FailoverCheck {
  private FailoverCheck() {}

  /**
   * A result with counts needs one settled primary, and must not hide an earlier primary's loss.
   */
  static void checkPrimaries(ClusterObservation cluster, WireHistory wire, CheckReport report) {
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        cluster.settled() && cluster.primaries().size() == 1,
        report.verdict()
            + " without a settled single primary: writable nodes "
            + cluster.primaries()
            + ", settled "
            + cluster.settled());
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        !report.verdict().equals("zero_loss")
            || cluster.primaries().equals(cluster.primariesAtVerdict()),
        "zero_loss before the cluster settled: writable nodes "
            + cluster.primariesAtVerdict()
            + ", then "
            + cluster.primaries());
    IdentitySet promotionLoss = PromotionDump.findLoss(cluster.promotionDumps(), wire);
    report.figures().put("promotions", (long) cluster.promotionDumps().size());
    IdentitySet stored = cluster.stored();
    if (stored != null) {
      IdentitySet reappeared = promotionLoss.intersectWith(stored);
      report.recordSize("intermediate_loss", reappeared);
      if (!report.reasons().contains("unread_primary")) {
        report.expectEmpty(
            Promise.TRIAL_VERDICT,
            reappeared,
            "lost on an intermediate primary without the reason unread_primary");
      }
    }
  }

  /**
   * Another node must have acknowledged a write after the fault; any node, if a recovery suffices.
   */
  static void checkFailover(
      JsonNode settings, WireHistory wire, FaultStart fault, CheckReport report) {
    boolean requiresFailover = settings.at("/fault/requires_failover").asBoolean(true);
    boolean resumed =
        wire.acknowledgedByNode.keySet().stream()
            .anyMatch(
                node ->
                    node.equals(fault.primary())
                        ? !requiresFailover
                            && wire.streamAcks(node)
                                .anyMatch(range -> range.sentMillis() > fault.startMillis())
                        : wire.streamAcks(node)
                            .anyMatch(
                                range ->
                                    range.sentMillis() + ConnectionRecord.TIME_RESOLUTION_MILLIS
                                        > fault.startMillis()));
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        !report.verdict().equals("zero_loss") || resumed,
        "zero_loss without a failover: no successor of "
            + fault.primary()
            + " acknowledged a write");
  }
}
