package org.lossmeter.simulation.database;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.log.LogBatch;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.database.replication.PrimaryRole;
import org.lossmeter.database.replication.WriteSession;
import org.lossmeter.database.state.ListRange;

/** Stores integer write IDs in a database node's lists, and reads them back. */
public final class WriteIds {
  private static final int KEY_COUNT = 7;

  private WriteIds() {}

  public static void submitWrite(PrimaryRole primary, int writeId, WriteSession session)
      throws IOException {
    ByteSlices request = new ByteSlices();
    for (byte[] field :
        List.of(selectKey(writeId), ByteBuffer.allocate(Integer.BYTES).putInt(writeId).array())) {
      int offset = request.reserveSlice(field.length);
      System.arraycopy(field, 0, request.getArray(), offset, field.length);
    }
    primary.submitWrite(session, request, 0);
  }

  /** Half of the writes go to key 0. */
  static byte[] selectKey(int writeId) {
    return new byte[] {(byte) (Integer.numberOfTrailingZeros(writeId) % KEY_COUNT)};
  }

  /** Returns the writes of the unpurged log, in order. */
  public static List<Integer> readLog(DatabaseNode database) throws IOException {
    List<Integer> writeIds = new ArrayList<>();
    long startOffset = database.getState().findLogStart().offset();
    byte[] content = new byte[(int) (database.getLog().getEnd().offset() - startOffset)];
    FrameReader.readFully(database.getLog().getFile(), ByteBuffer.wrap(content), startOffset);
    ByteReader frames = new ByteReader(content);
    while (frames.hasRemaining()) {
      LogBatch.readFrom(frames)
          .readRecords(
              (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
                  writeIds.add(ByteBuffer.wrap(value).getInt(valueOffset)));
    }
    return writeIds;
  }

  public static Set<Integer> readStateIds(DatabaseNode database) throws IOException {
    return readState(database).values().stream().flatMap(List::stream).collect(Collectors.toSet());
  }

  static Map<Byte, List<Integer>> readState(DatabaseNode database) throws IOException {
    Map<Byte, List<Integer>> lists = new HashMap<>();
    for (int keyId = 0; keyId < database.getState().getKeyCount(); keyId++) {
      byte[] key = database.getState().getKey(keyId);
      List<Integer> writeIds = new ArrayList<>();
      ListRange range = database.getState().readRange(key, 0, -1);
      for (ByteReader values = range.pollValues(); values != null; values = range.pollValues()) {
        while (values.hasRemaining()) {
          writeIds.add(values.readSlice(values.readSize()).readInt());
        }
      }
      lists.put(key[0], writeIds);
    }
    return lists;
  }
}
