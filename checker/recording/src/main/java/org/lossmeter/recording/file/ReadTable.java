package org.lossmeter.recording.file;

import java.io.InputStream;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.StreamedContent;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ReadRows;

/**
 * The codec for {@code reads.csv}. Each read begins with a line that has only its name, which tells
 * a read without rows from one that was not recorded.
 */
public final class ReadTable {
  /** The source of {@link ReadRows#missing}. */
  public static final String MISSING = "missing";

  private static final CsvTable TABLE =
      new CsvTable("read", "source", "client_id", "first_sequence", "last_sequence");

  private final Set<String> names = new HashSet<>();
  private final Map<String, IdentitySet> rowsBySource;

  /** Creates a decoder that adds each read's rows to {@code rowsBySource}. */
  public ReadTable(Map<String, IdentitySet> rowsBySource) {
    this.rowsBySource = rowsBySource;
  }

  public static StreamedContent encode(Map<String, ReadRows> reads) {
    return output ->
        TABLE.encode(
            reads.entrySet().stream().flatMap(read -> streamRead(read.getKey(), read.getValue())),
            output);
  }

  /** Adds the reads in {@code content}, and returns this decoder. */
  public ReadTable decode(InputStream content) {
    TABLE.decode(
        content,
        row -> {
          if (!row.get(1).isEmpty() || !addRead(row.get(0))) {
            getRows(row.get(0), row.get(1))
                .add(
                    Integer.parseInt(row.get(2)),
                    Long.parseLong(row.get(3)),
                    Long.parseLong(row.get(4)));
          }
        });
    return this;
  }

  public Set<String> getNames() {
    return names;
  }

  static Map<String, IdentitySet> listSources(ReadRows rows) {
    Map<String, IdentitySet> sources = new LinkedHashMap<>();
    sources.put(AnomalyTable.STATE, rows.state().valid());
    sources.put(AnomalyTable.LOG, rows.log().valid());
    sources.put(MISSING, rows.missing());
    return sources;
  }

  /** Returns false if the read {@code name} is known. */
  boolean addRead(String name) {
    listSources(ReadRows.empty())
        .forEach(
            (source, rows) ->
                rowsBySource.putIfAbsent(AnomalyTable.formatSource(name, source), rows));
    return names.add(name);
  }

  IdentitySet getRows(String name, String source) {
    IdentitySet rows = rowsBySource.get(AnomalyTable.formatSource(name, source));
    if (rows == null) {
      throw new IllegalArgumentException("unknown read '" + name + "' or source '" + source + "'");
    }
    return rows;
  }

  private static Stream<List<?>> streamRead(String name, ReadRows rows) {
    return Stream.concat(
        Stream.<List<?>>of(List.of(name, "", "", "", "")),
        listSources(rows).entrySet().stream()
            .flatMap(source -> streamRanges(name, source.getKey(), source.getValue())));
  }

  private static Stream<List<?>> streamRanges(String name, String source, IdentitySet rows) {
    return rows.streamRanges()
        .map(
            range ->
                List.of(
                    name, source, range.clientId(), range.firstSequence(), range.lastSequence()));
  }
}
