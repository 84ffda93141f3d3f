package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.lossmeter.oracle.tap.ConnectionRecord;
import org.lossmeter.oracle.tap.ConnectionRecord.AckPeriod;

/** Compares a round's reported write downtime with the gaps between acks on the wire. */
final class DowntimeMeter {
  private final LongSummaryStatistics gaps = new LongSummaryStatistics();

  /** Takes the gaps that overlap the time from {@code startMillis} to {@code endMillis}. */
  DowntimeMeter(WireHistory wire, long startMillis, long endMillis) {
    List<AckPeriod> periods = wire.listAckPeriods();
    long lastAckMillis = periods.get(0).lastMillis();
    for (AckPeriod period : periods) {
      long gapMillis = period.firstMillis() - lastAckMillis;
      if (gapMillis >= ConnectionRecord.MIN_ACK_GAP_MILLIS
          && period.firstMillis() >= startMillis
          && lastAckMillis <= endMillis) {
        gaps.accept(gapMillis);
      }
      lastAckMillis = Math.max(lastAckMillis, period.lastMillis());
    }
  }

  /** {@code totalMillis} is missing before format 3, whose downtime is the longest gap. */
  void recordErrors(long longestMillis, JsonNode totalMillis, CheckReport report) {
    long totalError = Math.abs(totalMillis.asLong(longestMillis) - gaps.getSum());
    report.figures().put("downtimes_checked", 1L);
    report.figures().put("ack_gaps", gaps.getCount());
    report
        .figures()
        .put("max_downtime_error_millis", Math.abs(longestMillis - Math.max(0, gaps.getMax())));
    report
        .figures()
        .put("max_total_downtime_error_per_gap_millis", totalError / Math.max(1, gaps.getCount()));
  }
}
