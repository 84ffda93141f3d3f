package org.lossmeter.recording.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** An RFC 4180 table with a fixed header, in UTF-8 with line feeds. */
final class CsvTable {
  private static final CSVFormat FORMAT =
      CSVFormat.DEFAULT.builder().setRecordSeparator('\n').get();

  private static final int CHUNK_CHARS = 1 << 16;

  private final List<String> header;

  CsvTable(String... header) {
    this.header = List.of(header);
  }

  void encode(Stream<List<?>> rows, OutputStream output) throws IOException {
    StringBuilder chunk = new StringBuilder();
    try {
      Stream.concat(Stream.of(header), rows)
          .forEachOrdered(
              row -> {
                try {
                  FORMAT.printRecord(chunk, row.toArray());
                  if (chunk.length() >= CHUNK_CHARS) {
                    flushChunk(chunk, output);
                  }
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    flushChunk(chunk, output);
  }

  private static void flushChunk(StringBuilder chunk, OutputStream output) throws IOException {
    output.write(chunk.toString().getBytes(UTF_8));
    chunk.setLength(0);
  }

  /**
   * Passes each row after the header to {@code consumer}; throws an unchecked exception if
   * malformed. Leaves {@code content} open.
   */
  void decode(InputStream content, Consumer<CSVRecord> consumer) {
    try {
      Iterator<CSVRecord> rows = CSVParser.parse(content, UTF_8, FORMAT).iterator();
      if (!rows.hasNext() || !rows.next().toList().equals(header)) {
        throw new IllegalArgumentException("expected the header " + String.join(",", header));
      }
      rows.forEachRemaining(row -> decodeRow(row, consumer));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void decodeRow(CSVRecord row, Consumer<CSVRecord> consumer) {
    if (row.size() != header.size()) {
      throw new IllegalArgumentException(
          "row "
              + row.getRecordNumber()
              + " has "
              + row.size()
              + " columns, expected "
              + header.size());
    }
    try {
      consumer.accept(row);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("row " + row.getRecordNumber() + ": " + e.getMessage(), e);
    }
  }
}
