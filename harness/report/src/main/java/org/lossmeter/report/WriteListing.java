package org.lossmeter.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.OutcomeRange;
import org.lossmeter.recording.Recording;
import org.lossmeter.rules.trial.Classification;
import org.lossmeter.rules.trial.WriteClass;

/** Lists writes as CSV, one line per write. */
public final class WriteListing {
  private static final int CHUNK_CHARS = 1 << 16;

  /** A {@link WriteClass}, or the indeterminate writes that are only in the log. */
  public enum Selection {
    LOST,
    INDETERMINATE,
    PRESENT,
    LOG_ONLY
  }

  private final StringBuilder chunk = new StringBuilder("client_id,sequence,offset,outcome,node\n");
  private final Map<Integer, Marker> markers;
  private final Appendable output;

  private WriteListing(Map<Integer, Marker> markers, Appendable output) {
    this.markers = markers;
    this.output = output;
  }

  /**
   * Streams the writes in order of client ID and sequence number. The offset is empty for a client
   * without a reference marker. The caller checks that the trial is valid.
   */
  public static void writeCsv(Recording recording, Selection selection, Appendable output)
      throws IOException {
    Classification classification = new Classification(recording);
    IdentitySet identities =
        switch (selection) {
          case LOST -> classification.getIdentities(WriteClass.LOST);
          case INDETERMINATE -> classification.getIdentities(WriteClass.INDETERMINATE);
          case PRESENT -> classification.getIdentities(WriteClass.PRESENT);
          case LOG_ONLY -> classification.getLogOnly();
        };
    WriteListing listing = new WriteListing(recording.indexReferenceMarkers(), output);
    try {
      recording.outcomes().streamRanges(identities).forEachOrdered(listing::appendRange);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    output.append(listing.chunk);
  }

  private void appendRange(OutcomeRange range) {
    Marker marker = markers.get(range.clientId());
    // Only these columns can need quoting, and a range of millions of writes shares them.
    String suffix = "," + CSVFormat.DEFAULT.format(range.outcome().getLabel(), range.node()) + "\n";
    for (long sequence = range.firstSequence(); sequence <= range.lastSequence(); sequence++) {
      chunk.append(range.clientId()).append(',').append(sequence).append(',');
      if (marker != null) {
        chunk.append(sequence - marker.before());
      }
      if (chunk.append(suffix).length() >= CHUNK_CHARS) {
        flushChunk();
      }
    }
  }

  private void flushChunk() {
    try {
      output.append(chunk);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    chunk.setLength(0);
  }
}
