package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.util.Map;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.common.Json;

/**
 * Where a round's read starts.
 *
 * @param rows an {@link org.lossmeter.adapters.sql.IdentityIndex} cursor
 * @param logEnds by node, a position that its binary log had reached
 */
record BinlogCursor(String rows, Map<String, LogEnd> logEnds) {
  /** {@code logIdentity} is that of {@link NodeControl}. */
  record LogEnd(String logIdentity, String fileName, long offset) {}

  static BinlogCursor parseText(String text) throws IOException {
    return text.equals(RowReader.NO_CURSOR)
        ? new BinlogCursor(RowReader.NO_CURSOR, Map.of())
        : Json.getMapper().readValue(text, BinlogCursor.class);
  }

  String formatText() throws IOException {
    return Json.getMapper().writeValueAsString(this);
  }
}
