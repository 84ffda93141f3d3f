package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the result's loss windows with the lost writes and the reference step's markers. */
final class LossWindowCheck {
  private LossWindowCheck() {}

  static void checkWindows(
      List<JsonNode> windows, IdentitySet lost, Map<Integer, Marker> markers, CheckReport report) {
    IdentitySet listed = new IdentitySet();
    IdentitySet wrongOffsets = new IdentitySet();
    for (JsonNode window : windows) {
      int clientId = window.required("client_id").asInt();
      Marker marker = markers.getOrDefault(clientId, new Marker(null, null));
      report.expectTrue(
          Promise.LOSS_WINDOWS,
          window.required("lost").asLong() == lost.getSequences(clientId).cardinality()
              && hasDifference(window, "before", marker.before(), 0L)
              && hasDifference(window, "after", marker.after(), 0L)
              && hasDifference(window, "resolution", marker.after(), marker.before()),
          "wrong count or markers in the loss window of client " + clientId);
      for (JsonNode range : window.required("ranges")) {
        long first = range.required("first_sequence").asLong();
        long last = range.required("last_sequence").asLong();
        listed.addRange(clientId, first, last);
        if (!hasDifference(range, "first_offset", first, marker.before())
            || !hasDifference(range, "last_offset", last, marker.before())) {
          wrongOffsets.addRange(clientId, first, last);
        }
      }
      if (window.has("omitted")) {
        BitSet omitted = lost.getSequences(clientId);
        omitted.clear(0, listed.getSequences(clientId).length());
        omitted.stream().forEach(sequence -> listed.addRange(clientId, sequence, sequence));
        report.expectTrue(
            Promise.LOSS_WINDOWS,
            window.at("/omitted/lost").asLong() == omitted.cardinality(),
            "wrong omitted count in the loss window of client " + clientId);
      }
      report.figures().merge("loss_windows_checked", 1L, Long::sum);
    }
    report.expectEmpty(Promise.LOSS_WINDOWS, wrongOffsets, "wrong offset");
    report.expectEmpty(
        Promise.LOSS_WINDOWS, listed.subtractSet(lost), "in a loss window but not lost");
    report.expectEmpty(
        Promise.LOSS_WINDOWS, lost.subtractSet(listed), "lost but in no loss window");
  }

  /** The property must be omitted if an operand is unknown. */
  private static boolean hasDifference(
      JsonNode parent, String property, @Nullable Long minuend, @Nullable Long subtrahend) {
    return (minuend == null || subtrahend == null)
        ? !parent.has(property)
        : (parent.has(property) && parent.get(property).asLong() == minuend - subtrahend);
  }
}
