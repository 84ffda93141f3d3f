package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.lossmeter.oracle.tap.ConnectionRecord;

/** Compares the verdict with the roles that the nodes reported and the acks that they gave. */
final class FailoverCheck {
  private FailoverCheck() {}

  /** A result with counts needs one settled primary. */
  static void checkPrimaries(ClusterObservation cluster, CheckReport report) {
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
  }

  /**
   * No write that a promoted node lacked may be among the {@code present} ones without a reason.
   */
  static void checkIntermediatePrimaries(
      List<WritablePeriod> periods, PrimaryLosses losses, IdentitySet present, CheckReport report) {
    IdentitySet hidden = losses.findLoss(0, Long.MAX_VALUE).intersectWith(present);
    report.figures().put("primaries_dumped", losses.countPrimaries());
    report.figures().put("promotions", periods.stream().filter(WritablePeriod::promoted).count());
    report.recordSize("intermediate_loss", hidden);
    if (!report.reasons().contains("unread_primary")) {
      report.expectEmpty(
          Promise.TRIAL_VERDICT,
          hidden,
          "lost on an intermediate primary without the reason unread_primary");
    }
  }

  /**
   * Another node must have acknowledged a write after the fault; any node, if a recovery suffices.
   */
  static void checkFailover(
      JsonNode settings,
      WireHistory wire,
      FaultStart fault,
      IdentitySet roundWrites,
      CheckReport report) {
    boolean requiresFailover = settings.at("/fault/requires_failover").asBoolean(true);
    IdentitySet laterWrites =
        roundWrites.subtractSet(
            wire.findSentBefore(fault.startMillis() + ConnectionRecord.TIME_RESOLUTION_MILLIS));
    boolean resumed =
        wire.acknowledgedByNode.entrySet().stream()
            .filter(acks -> !requiresFailover || !acks.getKey().equals(fault.primary()))
            .anyMatch(acks -> !acks.getValue().intersectWith(laterWrites).isEmpty());
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        !report.verdict().equals("zero_loss") || resumed,
        "zero_loss without a failover: no successor of "
            + fault.primary()
            + " acknowledged a write");
  }
}
