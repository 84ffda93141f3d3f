package org.lossmeter.database.protocol;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;

/**
 * The reply to {@code SNAPSHOT}: where the rows of the state or the log are at one instant. The
 * reply is empty instead if the log lacks the requested start position. From position 0, a snapshot
 * of the log begins with its unpurged part.
 *
 * @param rowCount lets a reader detect an incomplete read; it never replaces reading the rows
 * @param boundaries ascending frame boundaries from the snapshot's start to its end
 * @param keys the state's keys as length-prefixed fields in ID order; empty for the log
 * @param unflushedFrames the rows that are not in the file yet; empty for the log
 */
public record Snapshot(
    long rowCount, List<Long> boundaries, ByteReader keys, ByteReader unflushedFrames) {

  public void writeTo(ByteWriter output) {
    output.writeVarint(rowCount);
    output.writeVarint(boundaries.size());
    boundaries.forEach(output::writeVarint);
    for (ByteReader field : List.of(keys, unflushedFrames)) {
      output.writeField(field.getArray(), field.getOffset(), field.getRemaining());
    }
  }

  public static Snapshot readFrom(ByteReader input) {
    long rowCount = input.readVarint();
    List<Long> boundaries = new ArrayList<>();
    for (int remaining = input.readSize(); remaining > 0; remaining--) {
      boundaries.add(input.readVarint());
    }
    return new Snapshot(
        rowCount, boundaries, input.readSlice(input.readSize()), input.readSlice(input.readSize()));
  }
}
