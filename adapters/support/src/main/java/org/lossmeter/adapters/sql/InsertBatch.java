package org.lossmeter.adapters.sql;

import java.util.HexFormat;

/** Builds multi-row INSERT statements with hex literals, reusing one buffer. Not thread-safe. */
final class InsertBatch {
  private static final HexFormat HEX = HexFormat.of();

  private final StringBuilder text;
  private final int headerLength;
  private final String literalPrefix;
  private int rowCount;

  InsertBatch(ProbeTable table, SqlDialect dialect) {
    text =
        new StringBuilder(
            "INSERT INTO %s (%s,%s) VALUES "
                .formatted(table.name(), ProbeTable.KEY_COLUMN, ProbeTable.VALUE_COLUMN));
    headerLength = text.length();
    literalPrefix = dialect.getBinaryLiteralPrefix();
  }

  void addRow(byte[] key, int keyLength, byte[] value, int valueLength) {
    text.append(rowCount == 0 ? "(" : ",(");
    appendLiteral(key, keyLength);
    text.append(',');
    appendLiteral(value, valueLength);
    text.append(')');
    rowCount++;
  }

  int getRowCount() {
    return rowCount;
  }

  int getTextLength() {
    return text.length();
  }

  /** Returns the statement and empties the batch. */
  String takeStatement() {
    String statement = text.toString();
    text.setLength(headerLength);
    rowCount = 0;
    return statement;
  }

  private void appendLiteral(byte[] bytes, int length) {
    text.append(literalPrefix);
    for (int index = 0; index < length; index++) {
      text.append(HEX.toHighHexDigit(bytes[index])).append(HEX.toLowHexDigit(bytes[index]));
    }
    text.append('\'');
  }
}
