package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.lossmeter.oracle.tap.ConnectionRecord;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/**
 * Measures on the wire how much of the scheduled load the primary acknowledged before the fault.
 */
final class LoadCheck {
  private static final long WINDOW_MILLIS = 5000;
  private static final double MAX_SHORTFALL_SHARE = 0.1;

  /** Arrivals are random, so the number of scheduled writes varies by its square root. */
  private static final double TOLERATED_DEVIATIONS = 4;

  private static final long RESOLUTION_MILLIS = ConnectionRecord.TIME_RESOLUTION_MILLIS;

  private LoadCheck() {}

  /** Counts the tap's intervals that lie wholly within the window before the first step. */
  static void checkLoad(JsonNode settings, WireHistory wire, FaultStart fault, CheckReport report) {
    long endMillis = fault.startMillis() - fault.startMillis() % RESOLUTION_MILLIS;
    long startMillis =
        Math.max(fault.windowStartMillis(), endMillis - WINDOW_MILLIS) + RESOLUTION_MILLIS;
    JsonNode load = settings.required("load");
    StalledClients stalls = new StalledClients(settings, wire);
    List<WriteRange> acks =
        wire.streamAcks(fault.primary())
            .filter(range -> startMillis <= range.sentMillis() && range.sentMillis() < endMillis)
            .toList();
    long acknowledgedCount = countWrites(acks.stream().filter(range -> !stalls.isStalled(range)));
    double scheduledCount = 0;
    for (long timeMillis = startMillis; timeMillis < endMillis; timeMillis += RESOLUTION_MILLIS) {
      scheduledCount +=
          countScheduledWrites(load, timeMillis - fault.loadStartMillis())
              * stalls.computeUnstalledShare(timeMillis);
    }
    // The verdict's window also has a partial interval at each end.
    double edgeCount = 2 * countScheduledWrites(load, endMillis - fault.loadStartMillis());
    double toleratedCount =
        MAX_SHORTFALL_SHARE * (scheduledCount + edgeCount)
            + TOLERATED_DEVIATIONS * Math.sqrt(scheduledCount);
    boolean hadLoad =
        (startMillis >= endMillis || !acks.isEmpty())
            && acknowledgedCount >= scheduledCount - toleratedCount;
    report.figures().merge("scheduled_before_fault", Math.round(scheduledCount), Long::sum);
    report.figures().merge("acknowledged_before_fault", acknowledgedCount, Long::sum);
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        !report.verdict().equals("zero_loss") || hadLoad,
        "zero_loss without load: "
            + fault.primary()
            + " acknowledged "
            + acknowledgedCount
            + " of about "
            + Math.round(scheduledCount)
            + " writes before the fault");
  }

  private static long countWrites(Stream<WriteRange> ranges) {
    return ranges.mapToLong(range -> range.lastSequence() - range.firstSequence() + 1).sum();
  }

  private static double countScheduledWrites(JsonNode load, long intervalOffsetMillis) {
    return LongStream.range(intervalOffsetMillis, intervalOffsetMillis + RESOLUTION_MILLIS)
        .mapToDouble(offset -> findRate(load, offset) / 1000)
        .sum();
  }

  private static double findRate(JsonNode load, long offsetMillis) {
    double rate = load.path("rate").asDouble();
    long stageStartMillis = 0;
    for (JsonNode stage : load.path("stages")) {
      if (stageStartMillis <= offsetMillis) {
        rate = stage.path("rate").asDouble(load.path("rate").asDouble());
      }
      stageStartMillis += Durations.parseMillis(stage.required("duration"));
    }
    if (rate <= 0) {
      throw new IllegalArgumentException("The load check needs a numeric load.rate: " + load);
    }
    return rate;
  }
}
