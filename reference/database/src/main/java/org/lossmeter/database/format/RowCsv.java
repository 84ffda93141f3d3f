package org.lossmeter.database.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.util.HexFormat;
import java.util.function.Consumer;
import org.lossmeter.common.Csv;
import org.lossmeter.recording.RowSink;

/** The CSV form of rows in the calibration list and in truncated log tails. */
public final class RowCsv {
  public static final String HEADER_LINE = "key,value_hex\n";

  private RowCsv() {}

  /** Returns a line for each row that {@code source} passes to its argument. */
  public static String formatLines(Consumer<RowSink> source) throws IOException {
    StringWriter lines = new StringWriter();
    try (CsvWriter writer = Csv.openWriter(lines)) {
      source.accept(
          (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
              writer.writeRecord(
                  new String(key, keyOffset, keyLength, UTF_8),
                  HexFormat.of().formatHex(value, valueOffset, valueOffset + valueLength)));
    }
    return lines.toString();
  }
}
