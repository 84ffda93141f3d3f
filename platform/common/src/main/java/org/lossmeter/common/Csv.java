package org.lossmeter.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The CSV dialect of every file: RFC 4180 in UTF-8, with line feeds. */
public final class Csv {
  private Csv() {}

  /** The caller checks each record's number of fields. */
  public static CsvReader<CsvRecord> openReader(InputStream input) {
    return CsvReader.builder()
        .allowExtraFields(true)
        .allowMissingFields(true)
        .ofCsvRecord(input, UTF_8);
  }

  /** Returns a buffered writer, which the caller must flush. */
  public static CsvWriter openWriter(Writer output) {
    return createBuilder().build(output);
  }

  /** Returns one record and its line feed. A null field is empty. */
  public static String formatLine(List<?> fields) {
    StringWriter line = new StringWriter();
    writeLine(createBuilder().bufferSize(0).build(line), fields);
    return line.toString();
  }

  public static void writeLine(CsvWriter writer, List<?> fields) {
    String[] texts = new String[fields.size()];
    Arrays.setAll(texts, index -> Objects.toString(fields.get(index), ""));
    writer.writeRecord(texts);
  }

  private static CsvWriter.CsvWriterBuilder createBuilder() {
    return CsvWriter.builder().lineDelimiter(LineDelimiter.LF);
  }
}
