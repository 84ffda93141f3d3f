package org.lossmeter.database.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.protocol.RequestParser;
import org.lossmeter.database.replication.PrimaryRole;
import org.lossmeter.database.runtime.RefusedCommandException;
import org.lossmeter.database.state.ListRange;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.network.Resp;
import org.lossmeter.network.SendBuffer;

/** {@code RPUSH}, {@code LPUSHX}, {@code LRANGE} and {@code SCAN}. */
final class ListCommands {
  private static final int DEFAULT_SCAN_COUNT = 100;
  private static final int MAX_SCAN_COUNT = 100_000;

  private final StateStore state;
  private final Calibration calibration;

  ListCommands(StateStore state, Calibration calibration) {
    this.state = state;
    this.calibration = calibration;
  }

  void appendValues(PrimaryRole primary, ClientConnection connection, ByteSlices request)
      throws IOException {
    // The log repeats the key for each value, and one request must fit one frame.
    long recordBytes = 0;
    for (int index = 2; index < request.getCount(); index++) {
      recordBytes += request.getLength(1) + request.getLength(index);
    }
    if (recordBytes > RequestParser.MAX_REQUEST_BYTES) {
      throw new RefusedCommandException(
          "ERR records of "
              + recordBytes
              + " bytes exceed the limit of "
              + RequestParser.MAX_REQUEST_BYTES);
    }
    if (primary.isOverloaded()) {
      throw new RefusedCommandException("BUSY too many writes await replication");
    }
    if (!state.hasCapacityForKey(request.getArray(), request.getOffset(1), request.getLength(1))) {
      throw new RefusedCommandException(
          "OOM no memory for a new key beside the existing " + state.getKeyCount());
    }
    connection.addPendingWrite();
    if (calibration.tryPlantLoss(request)) {
      primary.submitDiscardedWrite(connection, state.getListLength(request.copyBytes(1)) + 1);
    } else {
      primary.submitWrite(connection, request, 1);
    }
  }

  /** Lists are append-only, so {@code LPUSHX} accepts only an absent key, and stores nothing. */
  void admitEmptyWrite(PrimaryRole primary, ByteSlices request, SendBuffer output)
      throws IOException {
    if (primary.isOverloaded()) {
      throw new RefusedCommandException("NOREPLICAS too many writes await replication");
    }
    if (state.getListLength(request.copyBytes(1)) > 0) {
      throw new RefusedCommandException("ERR LPUSHX supports only an absent key");
    }
    Resp.writeInteger(output, 0);
  }

  ListRange readRange(ByteSlices request) throws IOException {
    return state.readRange(
        request.copyBytes(1), Arguments.parseLong(request, 2), Arguments.parseLong(request, 3));
  }

  /** The cursor is a key's index in creation order, so a scan returns each key exactly once. */
  void scanKeys(ByteSlices request, SendBuffer output) {
    if (request.getCount() % 2 != 0) {
      throw new RefusedCommandException("ERR each SCAN option needs a value");
    }
    int keyId = (int) Arguments.parseLong(request, 1, 0, Integer.MAX_VALUE);
    long count = DEFAULT_SCAN_COUNT;
    String pattern = "*";
    for (int index = 2; index < request.getCount(); index += 2) {
      if (Arguments.parseChoice(request, index, List.of("COUNT", "MATCH")).equals("COUNT")) {
        count =
            Math.min(Arguments.parseLong(request, index + 1, 1, Long.MAX_VALUE), MAX_SCAN_COUNT);
      } else {
        pattern = request.getText(index + 1);
      }
    }
    if (!pattern.matches("[^*?\\[\\\\]*+\\*")) {
      throw new RefusedCommandException("ERR MATCH supports only PREFIX*, not '" + pattern + "'");
    }
    byte[] prefix = pattern.substring(0, pattern.length() - 1).getBytes(UTF_8);
    List<byte[]> keys = new ArrayList<>();
    for (; keyId < state.getKeyCount() && count > 0; keyId++, count--) {
      byte[] key = state.getKey(keyId);
      if (key.length >= prefix.length
          && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
        keys.add(key);
      }
    }
    Resp.writeArrayHeader(output, 2);
    Resp.writeBulk(output, Integer.toString(keyId < state.getKeyCount() ? keyId : 0));
    Resp.writeArrayHeader(output, keys.size());
    keys.forEach(key -> Resp.writeBulk(output, key));
  }
}
