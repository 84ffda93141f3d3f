package org.lossmeter.database.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import org.lossmeter.common.Csv;

/** The CSV form of rows in the calibration list and in truncated log tails. */
public final class RowCsv {
  public static final String HEADER_LINE = "key,value_hex\n";

  private RowCsv() {}

  public static String formatLine(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    return Csv.formatLine(
        List.of(
            new String(key, keyOffset, keyLength, UTF_8),
            HexFormat.of().formatHex(value, valueOffset, valueOffset + valueLength)));
  }
}
