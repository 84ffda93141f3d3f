package org.lossmeter.recording.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.lossmeter.common.Csv;

/** A {@link Csv} table with a fixed header. */
final class CsvTable {
  private final List<String> header;

  CsvTable(String... header) {
    this.header = List.of(header);
  }

  void encode(Stream<List<?>> rows, OutputStream output) throws IOException {
    CsvWriter writer = Csv.openWriter(new OutputStreamWriter(output, UTF_8));
    try {
      Csv.writeLine(writer, header);
      rows.forEachOrdered(row -> Csv.writeLine(writer, row));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    writer.flush();
  }

  /**
   * Passes each row after the header to {@code consumer}; throws an unchecked exception if
   * malformed. Leaves {@code content} open.
   */
  void decode(InputStream content, Consumer<List<String>> consumer) {
    try {
      Iterator<CsvRecord> rows = Csv.openReader(content).iterator();
      if (!rows.hasNext() || !rows.next().getFields().equals(header)) {
        throw new IllegalArgumentException("expected the header " + String.join(",", header));
      }
      for (long number = 2; rows.hasNext(); number++) {
        decodeRow(number, rows.next().getFields(), consumer);
      }
    } catch (CsvParseException e) {
      // The parser wraps even an OutOfMemoryError, which is no evidence of damage.
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private void decodeRow(long number, List<String> row, Consumer<List<String>> consumer) {
    if (row.size() != header.size()) {
      throw new IllegalArgumentException(
          "row " + number + " has " + row.size() + " columns, expected " + header.size());
    }
    try {
      consumer.accept(row);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("row " + number + ": " + e.getMessage(), e);
    }
  }
}
