package org.lossmeter.oracle.check;

import java.util.Objects;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/** Measures which workers left uncovered writes, and for how long those had been answered. */
final class CoverageMeter {
  private CoverageMeter() {}

  static void recordFigures(WireHistory wire, IdentitySet uncovered, CheckReport report) {
    report.recordSize("uncovered", uncovered);
    report.recordSize("uncovered_acknowledged", uncovered.intersectWith(wire.acknowledged));
    report.recordSize("uncovered_unsent", uncovered.subtractSet(wire.sent));
    report.figures().put("uncovered_workers", countWorkers(wire, uncovered));
    report.figures().put("max_uncovered_age_millis", findMaxReplyAge(wire, uncovered));
  }

  private static long countWorkers(WireHistory wire, IdentitySet uncovered) {
    return uncovered.listClients().stream()
        .map(wire.workersByClient::get)
        .filter(Objects::nonNull)
        .distinct()
        .count();
  }

  private static long findMaxReplyAge(WireHistory wire, IdentitySet uncovered) {
    return wire.streamRanges()
        .filter(
            range ->
                uncovered.intersectsRange(
                    range.clientId(), range.firstSequence(), range.lastSequence()))
        .mapToLong(WriteRange::replyAgeMillis)
        .max()
        .orElse(0);
  }
}
