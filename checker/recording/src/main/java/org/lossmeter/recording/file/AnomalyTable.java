package org.lossmeter.recording.file;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVRecord;
import org.lossmeter.common.StreamedContent;
import org.lossmeter.recording.CorruptRow;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowScan;

/**
 * The codec for {@code anomalies.csv}.
 *
 * <p>{@code row_count} sums to the rows that a scan met beyond one valid row per identity. A line
 * without an identity counts the rows that no other line does: third and later copies of a
 * duplicate, and corrupt rows that are not listed.
 */
public final class AnomalyTable {
  public static final String STATE = "state";
  public static final String LOG = "log";

  private static final String DUPLICATE = "duplicate";
  private static final String CORRUPT = "corrupt";
  private static final CsvTable TABLE =
      new CsvTable(
          "client_id", "first_sequence", "last_sequence", "kind", "source", "row_count", "key_hex");

  private AnomalyTable() {}

  public static StreamedContent encode(RowScan state, RowScan log) {
    return output ->
        TABLE.encode(Stream.concat(streamRows(STATE, state), streamRows(LOG, log)), output);
  }

  /**
   * Combines {@code valid} with the lines of {@code source}, which is {@link #STATE} or {@link
   * #LOG}.
   */
  public static RowScan decode(InputStream content, String source, IdentitySet valid) {
    ScanDecoder decoder = new ScanDecoder();
    TABLE.decode(
        content,
        row -> {
          String rowSource = row.get(4);
          if (rowSource.equals(source)) {
            decoder.addRow(row);
          } else if (!rowSource.equals(STATE) && !rowSource.equals(LOG)) {
            throw new IllegalArgumentException("unknown source '" + rowSource + "'");
          }
        });
    return new RowScan(
        valid,
        decoder.duplicates,
        decoder.corruptRows,
        decoder.corruptRowCount,
        valid.getCardinality() + decoder.duplicateRowCount + decoder.corruptRowCount);
  }

  private static Stream<List<?>> streamRows(String source, RowScan scan) {
    Stream<List<?>> duplicates =
        scan.duplicates()
            .streamRanges()
            .map(
                range ->
                    List.of(
                        range.clientId(),
                        range.firstSequence(),
                        range.lastSequence(),
                        DUPLICATE,
                        source,
                        range.countWrites(),
                        ""));
    List<List<?>> rows = new ArrayList<>();
    long laterCopyCount =
        scan.rowCount()
            - scan.corruptRowCount()
            - scan.valid().getCardinality()
            - scan.duplicates().getCardinality();
    if (laterCopyCount > 0) {
      rows.add(List.of("", "", "", DUPLICATE, source, laterCopyCount, ""));
    }
    for (CorruptRow row : scan.corruptRows()) {
      rows.add(
          List.of(
              row.clientId(), row.sequence(), row.sequence(), CORRUPT, source, 1, row.keyHex()));
    }
    long unlistedCount = scan.corruptRowCount() - scan.corruptRows().size();
    if (unlistedCount > 0) {
      rows.add(List.of("", "", "", CORRUPT, source, unlistedCount, ""));
    }
    return Stream.concat(duplicates, rows.stream());
  }

  private static final class ScanDecoder {
    private final IdentitySet duplicates = new IdentitySet();
    private final List<CorruptRow> corruptRows = new ArrayList<>();
    private long duplicateRowCount;
    private long corruptRowCount;

    void addRow(CSVRecord row) {
      boolean hasIdentity = !row.get(0).isEmpty();
      long rowCount = Long.parseLong(row.get(5));
      switch (row.get(3)) {
        case DUPLICATE -> {
          duplicateRowCount += rowCount;
          if (hasIdentity) {
            duplicates.add(
                Integer.parseInt(row.get(0)),
                Long.parseLong(row.get(1)),
                Long.parseLong(row.get(2)));
          }
        }
        case CORRUPT -> {
          corruptRowCount += rowCount;
          if (hasIdentity) {
            corruptRows.add(
                new CorruptRow(
                    Integer.parseInt(row.get(0)), Long.parseLong(row.get(1)), row.get(6)));
          }
        }
        default -> throw new IllegalArgumentException("unknown kind '" + row.get(3) + "'");
      }
    }
  }
}
