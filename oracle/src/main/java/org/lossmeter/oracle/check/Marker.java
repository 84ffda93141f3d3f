package org.lossmeter.oracle.check;

import java.util.Map;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/** A client's last sequence numbers before and after a step; null where it missed the marker. */
record Marker(@Nullable Long before, @Nullable Long after) {
  static Marker parseRow(CSVRecord row) {
    return new Marker(parseSequence(row.get("before")), parseSequence(row.get("after")));
  }

  /** Returns whether {@code range} begins at or before its client's {@code before} marker. */
  static boolean coversWrite(Map<Integer, Marker> markers, WriteRange range) {
    Marker marker = markers.get(range.clientId());
    return marker != null && marker.before != null && range.firstSequence() <= marker.before;
  }

  private static @Nullable Long parseSequence(String text) {
    return text.isEmpty() ? null : Long.valueOf(text);
  }
}
