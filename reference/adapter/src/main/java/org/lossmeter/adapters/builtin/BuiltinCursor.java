package org.lossmeter.adapters.builtin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.common.Json;
import org.lossmeter.database.log.LogPosition;

/**
 * A {@link RowReader} cursor. A log that contains {@code applied} has the same records before it.
 *
 * @param applied where a read of the log starts
 * @param segments the segments that a read of the state skips
 */
record BuiltinCursor(LogPosition applied, List<Segment> segments) {
  private static final BuiltinCursor START = new BuiltinCursor(LogPosition.START, List.of());

  /**
   * A segment whose rows a read has decoded.
   *
   * @param checksum taken from the node of that read
   * @param versions by node, the version at which its copy last had {@code checksum}
   */
  record Segment(LogPosition end, long checksum, Map<String, String> versions) {
    Segment withVersion(String node, @Nullable String version) {
      if (version == null) {
        return this;
      }
      Map<String, String> extended = new TreeMap<>(versions);
      extended.put(node, version);
      return new Segment(end, checksum, extended);
    }
  }

  LogPosition findStateEnd() {
    return segments.isEmpty() ? LogPosition.START : segments.get(segments.size() - 1).end();
  }

  static BuiltinCursor parseText(String text) throws IOException {
    return text.equals(RowReader.NO_CURSOR)
        ? START
        : Json.getMapper().readValue(text, BuiltinCursor.class);
  }

  String formatText() {
    return new String(Json.toBytes(this), UTF_8);
  }
}
