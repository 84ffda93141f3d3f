package org.lossmeter.recording.file;

import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.StreamedContent;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.RowScan;

/**
 * The codec for {@code reads.csv}. Each read begins with a line that has only its name, which tells
 * a read without rows from one that was not recorded.
 */
public final class ReadTable {
  private static final CsvTable TABLE =
      new CsvTable("read", "source", "client_id", "first_sequence", "last_sequence");

  private ReadTable() {}

  public static StreamedContent encode(Map<String, ReadRows> reads) {
    return output ->
        TABLE.encode(
            reads.entrySet().stream().flatMap(read -> streamRead(read.getKey(), read.getValue())),
            output);
  }

  /** Adds the rows to {@code validBySource}, and returns the names of the reads. */
  public static Set<String> decode(InputStream content, Map<String, IdentitySet> validBySource) {
    Set<String> names = new HashSet<>();
    TABLE.decode(
        content,
        row -> {
          String name = row.get(0);
          IdentitySet valid = validBySource.get(AnomalyTable.formatSource(name, row.get(1)));
          if (valid != null) {
            valid.add(
                Integer.parseInt(row.get(2)),
                Long.parseLong(row.get(3)),
                Long.parseLong(row.get(4)));
          } else if (row.get(1).isEmpty() && names.add(name)) {
            validBySource.put(
                AnomalyTable.formatSource(name, AnomalyTable.STATE), new IdentitySet());
            validBySource.put(AnomalyTable.formatSource(name, AnomalyTable.LOG), new IdentitySet());
          } else {
            throw new IllegalArgumentException(
                "unknown read '" + name + "' or source '" + row.get(1) + "'");
          }
        });
    return names;
  }

  private static Stream<List<?>> streamRead(String name, ReadRows rows) {
    return Stream.concat(
        Stream.<List<?>>of(List.of(name, "", "", "", "")),
        Stream.concat(
            streamScan(name, AnomalyTable.STATE, rows.state()),
            streamScan(name, AnomalyTable.LOG, rows.log())));
  }

  private static Stream<List<?>> streamScan(String name, String source, RowScan scan) {
    return scan.valid()
        .streamRanges()
        .map(
            range ->
                List.of(
                    name, source, range.clientId(), range.firstSequence(), range.lastSequence()));
  }
}
