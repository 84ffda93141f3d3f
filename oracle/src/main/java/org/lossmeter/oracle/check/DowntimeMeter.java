package org.lossmeter.oracle.check;

import java.util.Comparator;
import java.util.List;
import org.lossmeter.oracle.tap.ConnectionRecord.AckPeriod;

/** Compares a round's reported write downtime with the gaps between acks on the wire. */
final class DowntimeMeter {
  private DowntimeMeter() {}

  /** Takes the longest gap that overlaps the time from {@code startMillis} to {@code endMillis}. */
  static void recordError(
      long reportedMillis, WireHistory wire, long startMillis, long endMillis, CheckReport report) {
    List<AckPeriod> periods =
        wire.connections.stream()
            .flatMap(connection -> connection.ackPeriods().stream())
            .sorted(Comparator.comparingLong(AckPeriod::firstMillis))
            .toList();
    long longestGapMillis = 0;
    long lastAckMillis = periods.get(0).lastMillis();
    for (AckPeriod period : periods) {
      if (period.firstMillis() >= startMillis && lastAckMillis <= endMillis) {
        longestGapMillis = Math.max(longestGapMillis, period.firstMillis() - lastAckMillis);
      }
      lastAckMillis = Math.max(lastAckMillis, period.lastMillis());
    }
    report.figures().put("downtimes_checked", 1L);
    report.figures().put("max_downtime_error_millis", Math.abs(reportedMillis - longestGapMillis));
  }
}
