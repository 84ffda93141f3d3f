package org.lossmeter.recording.file;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.lossmeter.common.StreamedContent;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;

/**
 * The codec for {@code markers-and-reads.csv.gz}, which replaces {@code markers.csv} and {@code
 * reads.csv} in a large recording.
 *
 * <p>A line lists ranges of one step or read, as three lists of numbers. A marker is the range from
 * {@code before} to {@code after}. Client IDs are relative to the previous one in the line. A
 * range's start is relative to the end of its client's previous range of that source, in any line.
 */
public final class PackedTable {
  private static final CsvTable TABLE =
      new CsvTable("line", "name", "source", "client_deltas", "start_deltas", "end_offsets");
  private static final String MARKER = "marker";
  private static final int MAX_RANGES_PER_LINE = 10_000;

  /** Up to this many lines, {@code markers.csv} and {@code reads.csv} stay plain text. */
  private static final long MAX_PLAIN_LINE_COUNT = 50_000;

  private final Map<String, Map<Integer, Long>> previousEndsBySource = new HashMap<>();
  private int lineCount;

  private PackedTable() {}

  public static boolean isNeededFor(Recording recording) {
    long rangeCount =
        recording.reads().values().stream()
            .flatMap(rows -> ReadTable.listSources(rows).values().stream())
            .mapToLong(IdentitySet::getRangeCount)
            .sum();
    return recording.markers().countMarkers() + rangeCount > MAX_PLAIN_LINE_COUNT;
  }

  public static StreamedContent encode(Markers markers, Map<String, ReadRows> reads) {
    return output -> {
      PackedTable table = new PackedTable();
      Stream<List<?>> markerLines =
          markers.listSteps().stream()
              .mapMulti(
                  (step, lines) ->
                      table.encodeRanges(
                          step,
                          MARKER,
                          new TreeMap<>(markers.decodeStep(step))
                              .values().stream()
                                  .map(
                                      marker ->
                                          new IdentityRange(
                                              marker.clientId(), marker.before(), marker.after()))
                                  .iterator(),
                          lines));
      Stream<List<?>> readLines =
          reads.entrySet().stream()
              .mapMulti(
                  (read, lines) ->
                      ReadTable.listSources(read.getValue())
                          .forEach(
                              (source, rows) ->
                                  table.encodeRanges(
                                      read.getKey(),
                                      source,
                                      rows.streamRanges().iterator(),
                                      lines)));
      GZIPOutputStream compressed = new FastGzipStream(output);
      TABLE.encode(Stream.concat(markerLines, readLines), compressed);
      compressed.finish();
    };
  }

  /** Adds the reads to {@code reads}, and returns the markers. */
  public static Markers decode(InputStream content, ReadTable reads) {
    Markers markers = new Markers();
    PackedTable table = new PackedTable();
    try {
      TABLE.decode(
          new GZIPInputStream(content, 1 << 16),
          row -> {
            String name = row.get(1);
            if (row.get(2).equals(MARKER)) {
              table.decodeRanges(
                  row,
                  range ->
                      markers.addMarker(
                          new Marker(
                              range.clientId(),
                              name,
                              range.firstSequence(),
                              range.lastSequence())));
            } else {
              reads.addRead(name);
              IdentitySet rows = reads.getRows(name, row.get(2));
              table.decodeRanges(
                  row,
                  range -> rows.add(range.clientId(), range.firstSequence(), range.lastSequence()));
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return markers;
  }

  /** Gives at least one line, which tells a read without rows from one that was not recorded. */
  private void encodeRanges(
      String name, String source, Iterator<IdentityRange> ranges, Consumer<List<?>> lines) {
    Map<Integer, Long> previousEnds = getPreviousEnds(source);
    do {
      StringJoiner clientDeltas = new StringJoiner(" ");
      StringJoiner startDeltas = new StringJoiner(" ");
      StringJoiner endOffsets = new StringJoiner(" ");
      int previousId = 0;
      for (int count = 0; count < MAX_RANGES_PER_LINE && ranges.hasNext(); count++) {
        IdentityRange range = ranges.next();
        clientDeltas.add(Long.toString((long) range.clientId() - previousId));
        startDeltas.add(
            Long.toString(range.firstSequence() - previousEnds.getOrDefault(range.clientId(), 0L)));
        endOffsets.add(Long.toString(range.lastSequence() - range.firstSequence()));
        previousId = range.clientId();
        previousEnds.put(previousId, range.lastSequence());
      }
      lines.accept(List.of(++lineCount, name, source, clientDeltas, startDeltas, endOffsets));
    } while (ranges.hasNext());
  }

  private void decodeRanges(List<String> row, Consumer<IdentityRange> consumer) {
    Map<Integer, Long> previousEnds = getPreviousEnds(row.get(2));
    long[] clientDeltas = parseNumbers(row.get(3));
    long[] startDeltas = parseNumbers(row.get(4));
    long[] endOffsets = parseNumbers(row.get(5));
    if (Integer.parseInt(row.get(0)) != ++lineCount
        || startDeltas.length != clientDeltas.length
        || endOffsets.length != clientDeltas.length) {
      throw new IllegalArgumentException(
          "expected line " + lineCount + " with three lists of equal length");
    }
    int clientId = 0;
    for (int index = 0; index < clientDeltas.length; index++) {
      clientId = Math.toIntExact(clientId + clientDeltas[index]);
      long start = Math.addExact(previousEnds.getOrDefault(clientId, 0L), startDeltas[index]);
      long end = Math.addExact(start, endOffsets[index]);
      previousEnds.put(clientId, end);
      consumer.accept(new IdentityRange(clientId, start, end));
    }
  }

  private Map<Integer, Long> getPreviousEnds(String source) {
    return previousEndsBySource.computeIfAbsent(source, unused -> new HashMap<>());
  }

  private static long[] parseNumbers(String list) {
    LongStream.Builder numbers = LongStream.builder();
    int start = 0;
    while (!list.isEmpty() && start <= list.length()) {
      int separator = list.indexOf(' ', start);
      int end = separator < 0 ? list.length() : separator;
      numbers.add(Long.parseLong(list, start, end, 10));
      start = end + 1;
    }
    return numbers.build().toArray();
  }

  /** On lists of numbers, the defaults take three times as long and give 3% more bytes. */
  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, 1 << 16);
      def.setLevel(4);
      def.setStrategy(Deflater.FILTERED);
    }
  }
}
