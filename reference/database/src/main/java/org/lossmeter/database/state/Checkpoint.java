package org.lossmeter.database.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.log.LogHistory;
import org.lossmeter.database.log.LogPosition;

/**
 * Describes the durable prefix of the state file, so that recovery replays only the log after it.
 * Never modified after construction.
 *
 * @param boundaries the start of the state file, then the end of each segment
 * @param history the log up to the last boundary
 */
public record Checkpoint(List<Boundary> boundaries, LogHistory history, ListIndex index) {
  static final Checkpoint EMPTY =
      new Checkpoint(
          List.of(new Boundary(LogPosition.START, 0, 0, Boundary.UNVERIFIED)),
          LogHistory.EMPTY,
          new ListIndex(0));

  /**
   * The first {@code stateOffset} bytes of the state file hold the records before {@code position}.
   *
   * @param verifiedVersion the version of the files at which {@link FileVerifier} found the segment
   *     that ends here intact
   */
  public record Boundary(
      LogPosition position, long stateOffset, int keyCount, String verifiedVersion) {
    static final String UNVERIFIED = "";

    Boundary withVerifiedVersion(String version) {
      return new Boundary(position, stateOffset, keyCount, version);
    }
  }

  Boundary getEnd() {
    return boundaries.get(boundaries.size() - 1);
  }

  Checkpoint withSegment(long stateOffset, LogHistory newHistory, ListIndex newIndex) {
    List<Boundary> extended = new ArrayList<>(boundaries);
    extended.add(
        new Boundary(
            newHistory.getEnd(), stateOffset, newIndex.getKeyCount(), Boundary.UNVERIFIED));
    return new Checkpoint(extended, newHistory, newIndex);
  }

  Checkpoint withBoundaries(List<Boundary> newBoundaries) {
    return new Checkpoint(newBoundaries, history, index);
  }

  void writeTo(ByteWriter output) {
    output.writeVarint(boundaries.size());
    for (Boundary boundary : boundaries) {
      boundary.position().writeTo(output);
      output.writeVarint(boundary.stateOffset());
      output.writeVarint(boundary.keyCount());
      byte[] version = boundary.verifiedVersion().getBytes(UTF_8);
      output.writeField(version, 0, version.length);
    }
    history.writeTo(output);
    index.writeTo(output);
  }

  static Checkpoint readFrom(ByteReader input) {
    List<Boundary> boundaries = new ArrayList<>();
    for (int remaining = input.readSize(); remaining > 0; remaining--) {
      boundaries.add(
          new Boundary(
              LogPosition.readFrom(input),
              input.readVarint(),
              input.readSize(),
              new String(input.readField(), UTF_8)));
    }
    return new Checkpoint(boundaries, LogHistory.readFrom(input), ListIndex.readFrom(input));
  }
}
