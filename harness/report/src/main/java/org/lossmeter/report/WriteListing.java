package org.lossmeter.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Csv;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.OutcomeRange;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.result.WriteClass;
import org.lossmeter.rules.legacy.LegacyRecount;
import org.lossmeter.rules.trial.Classification;
import org.lossmeter.rules.trial.Rounds;
import org.lossmeter.rules.trial.TrialConclusions;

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

  private final StringBuilder chunk = new StringBuilder("client_id,sequence,offset,outcome,node");
  private final Appendable output;

  private WriteListing(Appendable output) {
    this.output = output;
  }

  /**
   * Streams the writes in order of round, client ID and sequence number. The offset is empty for a
   * client without a reference marker in that round. A trial with several rounds has the further
   * column {@code round}. The caller checks that the trial is valid.
   *
   * @param onlyRound the number of the round to list, or null for all
   */
  public static void writeCsv(
      Recording recording, Selection selection, @Nullable Integer onlyRound, Appendable output)
      throws IOException {
    Rounds rounds = new Rounds(recording);
    writeCsv(
        recording,
        rounds.splitByRound(selectWrites(new Classification(rounds), selection)),
        onlyRound,
        output);
  }

  /**
   * Like {@link #writeCsv(Recording, Selection, Integer, Appendable)}, for an imported recording.
   */
  public static void writeCsv(
      LegacyRecount recount, Selection selection, @Nullable Integer onlyRound, Appendable output)
      throws IOException {
    writeCsv(
        recount.getTables(),
        recount.splitByRound(selectWrites(recount.getClassification(), selection)),
        onlyRound,
        output);
  }

  private static IdentitySet selectWrites(Classification classification, Selection selection) {
    return switch (selection) {
      case LOST -> classification.getIdentities(WriteClass.LOST);
      case INDETERMINATE -> classification.getIdentities(WriteClass.INDETERMINATE);
      case PRESENT -> classification.getIdentities(WriteClass.PRESENT);
      case LOG_ONLY -> classification.getLogOnly();
    };
  }

  private static void writeCsv(
      Recording recording, List<IdentitySet> parts, @Nullable Integer onlyRound, Appendable output)
      throws IOException {
    if (onlyRound != null && (onlyRound < 1 || onlyRound > parts.size())) {
      throw new UsageException("--round is " + onlyRound + "; expected 1 to " + parts.size());
    }
    writeRounds(recording, parts, onlyRound, parts.size() > 1, output);
  }

  /**
   * Streams every write that the rounds of an invalid trial found lost, with the column {@code
   * round}. Writes nothing if there is none.
   */
  public static void writeRoundLoss(
      Recording stored, @Nullable Integer onlyRound, Appendable output) throws IOException {
    Recording recording = stored.withTrial(TrialConclusions.deriveTrial(stored));
    Invalidity invalidity = recording.trial().invalidity();
    if (invalidity != null && invalidity.afterFinalRead()) {
      recording = recording.withTrial(recording.trial().withInvalidity(null));
    }
    Rounds rounds = new Rounds(recording);
    List<IdentitySet> parts =
        rounds.splitByRound(new Classification(rounds).getIdentities(WriteClass.LOST));
    if (IntStream.range(0, parts.size())
        .anyMatch(
            index ->
                (onlyRound == null || onlyRound == index + 1) && !parts.get(index).isEmpty())) {
      writeRounds(recording, parts, onlyRound, /* roundColumn= */ true, output);
    }
  }

  private static void writeRounds(
      Recording recording,
      List<IdentitySet> parts,
      @Nullable Integer onlyRound,
      boolean roundColumn,
      Appendable output)
      throws IOException {
    Function<String, Map<Integer, Marker>> markersByName = recording.indexMarkers();
    WriteListing listing = new WriteListing(output);
    listing.chunk.append(roundColumn ? ",round\n" : "\n");
    try {
      for (int number = 1; number <= parts.size(); number++) {
        if (onlyRound == null || onlyRound == number) {
          Map<Integer, Marker> markers =
              markersByName.apply(Marker.qualifyStep(number, Marker.REFERENCE_STEP));
          String lineEnd = roundColumn ? "," + number + "\n" : "\n";
          recording
              .outcomes()
              .streamRanges(parts.get(number - 1))
              .forEachOrdered(
                  range -> listing.appendRange(range, markers.get(range.clientId()), lineEnd));
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    output.append(listing.chunk);
  }

  /**
   * Streams the lost writes that the {@code rounds} of an imported invalid trial list. Their
   * offsets and nodes are unknown.
   */
  public static void writeCsv(List<RoundFindings> rounds, Appendable output) throws IOException {
    WriteListing listing = new WriteListing(output);
    listing.chunk.append(",round\n");
    try {
      for (RoundFindings round : rounds) {
        for (IdentityRange lost : round.lostWrites()) {
          listing.appendRange(
              new OutcomeRange(
                  lost.clientId(),
                  lost.firstSequence(),
                  lost.lastSequence(),
                  Outcome.ACKNOWLEDGED,
                  ""),
              null,
              "," + round.number() + "\n");
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    output.append(listing.chunk);
  }

  private void appendRange(OutcomeRange range, @Nullable Marker marker, String lineEnd) {
    // Only these columns can need quoting, and a range of millions of writes shares them.
    String suffix =
        ","
            + Csv.formatLine(List.of(range.outcome().getLabel(), range.node())).stripTrailing()
            + lineEnd;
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
