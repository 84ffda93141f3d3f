package org.lossmeter.adapters.builtin;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.lossmeter.adapters.builtin.BuiltinCursor.Segment;
import org.lossmeter.common.Json;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.protocol.Command;
import org.lossmeter.database.protocol.SegmentVersion;

/**
 * Compares the segments of {@code node} with those of a cursor. The node reads a segment only if
 * its version is new, so the cost does not grow with the number of rounds.
 */
record SegmentVerifier(String node, NodeConnection client, Duration timeout) {
  /**
   * Returns the node's segments up to {@code end}. Those in {@code known} keep their checksums.
   *
   * @param timeLimit after it, no segment is read. A known one then keeps its versions, and the
   *     result ends before the first new one
   */
  List<Segment> extendSegments(List<Segment> known, LogPosition end, Duration timeLimit)
      throws IOException {
    long startNanos = System.nanoTime();
    BooleanSupplier hasTime = () -> System.nanoTime() - startNanos < timeLimit.toNanos();
    SegmentVersion[] stored = requestVersions();
    List<Segment> segments = new ArrayList<>();
    for (int index = 0;
        index < stored.length && stored[index].end().offset() <= end.offset();
        index++) {
      if (index < known.size() && known.get(index).end().equals(stored[index].end())) {
        segments.add(known.get(index));
      } else if (hasTime.getAsBoolean()) {
        segments.add(
            new Segment(stored[index].end(), requestChecksum(index), Map.of())
                .withVersion(node, stored[index].version()));
      } else {
        break;
      }
    }
    for (int index = 0; index < segments.size() && hasTime.getAsBoolean(); index++) {
      if (stored[index].version() != null
          && isUnchanged(index, stored[index], segments.get(index))) {
        segments.set(index, segments.get(index).withVersion(node, stored[index].version()));
      }
    }
    return segments;
  }

  boolean hasSegments(List<Segment> expected) throws IOException {
    SegmentVersion[] stored = requestVersions();
    for (int index = 0; index < expected.size(); index++) {
      if (index == stored.length || !isUnchanged(index, stored[index], expected.get(index))) {
        return false;
      }
    }
    return true;
  }

  private boolean isUnchanged(int index, SegmentVersion stored, Segment expected)
      throws IOException {
    return stored.end().equals(expected.end())
        && ((stored.version() != null && stored.version().equals(expected.versions().get(node)))
            || requestChecksum(index) == expected.checksum());
  }

  private SegmentVersion[] requestVersions() throws IOException {
    return requestJson(SegmentVersion[].class, List.of(Command.SEGMENTS.name()));
  }

  private long requestChecksum(int index) throws IOException {
    return requestJson(Long.class, List.of(Command.CHECKSUM.name(), Integer.toString(index)));
  }

  private <T> T requestJson(Class<T> type, List<String> request) throws IOException {
    byte[] reply = client.executeCommand(request, timeout);
    if (reply.length == 0) {
      throw new IOException(node + " cannot read its state file for " + request);
    }
    return Json.getMapper().readValue(reply, type);
  }
}
