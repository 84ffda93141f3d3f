package org.lossmeter.recording.file;

import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.lossmeter.common.StreamedContent;
import org.lossmeter.recording.CorruptRow;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Recording;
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

  /** Returns the source of the {@link #STATE} or {@link #LOG} of a read under load. */
  public static String formatSource(String readName, String part) {
    return readName + "/" + part;
  }

  public static StreamedContent encode(Recording recording) {
    Map<String, RowScan> scans = new LinkedHashMap<>();
    scans.put(STATE, recording.state());
    scans.put(LOG, recording.log());
    recording
        .reads()
        .forEach(
            (name, rows) -> {
              scans.put(formatSource(name, STATE), rows.state());
              scans.put(formatSource(name, LOG), rows.log());
            });
    return output ->
        TABLE.encode(
            scans.entrySet().stream().flatMap(scan -> streamRows(scan.getKey(), scan.getValue())),
            output);
  }

  /** Combines each source's valid rows with its lines, and returns the scan of each source. */
  public static Function<String, RowScan> decode(
      InputStream content, Map<String, IdentitySet> validBySource) {
    Map<String, ScanDecoder> decoders = new HashMap<>();
    TABLE.decode(
        content,
        row -> {
          if (!validBySource.containsKey(row.get(4))) {
            throw new IllegalArgumentException("unknown source '" + row.get(4) + "'");
          }
          decoders.computeIfAbsent(row.get(4), source -> new ScanDecoder()).addRow(row);
        });
    Map<String, RowScan> scans = new HashMap<>();
    validBySource.forEach(
        (source, valid) ->
            scans.put(source, decoders.getOrDefault(source, new ScanDecoder()).buildScan(valid)));
    return source -> Objects.requireNonNull(scans.get(source));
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

    RowScan buildScan(IdentitySet valid) {
      return new RowScan(
          valid,
          duplicates,
          corruptRows,
          corruptRowCount,
          valid.getCardinality() + duplicateRowCount + corruptRowCount);
    }

    void addRow(List<String> row) {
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
