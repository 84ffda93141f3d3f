package org.lossmeter.oracle.check;

import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** A client's last sequence numbers before and after a step; null where it missed the marker. */
record Marker(@Nullable Long before, @Nullable Long after) {
  static Marker parseRow(CSVRecord row) {
    return new Marker(parseSequence(row.get("before")), parseSequence(row.get("after")));
  }

  private static @Nullable Long parseSequence(String text) {
    return text.isEmpty() ? null : Long.valueOf(text);
  }
}
