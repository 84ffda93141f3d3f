package org.lossmeter.recording.history;

import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.common.SnakeCaseLabeled;

/**
 * Identifies a {@link HistorySegment}. Of the open and closed segments of one round, the greatest
 * has all that the ledger committed for the others.
 *
 * @param round the round's number, from 1
 * @param generation higher than that of each earlier controller that made a decision
 * @param sequence counts the segments of one controller
 */
public record SegmentId(int round, Kind kind, int generation, int sequence)
    implements Comparable<SegmentId> {
  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9]{1,9})-(open|closed|sealed|proposed)-([0-9]{1,9})-([0-9]{1,9})\\.zip");
  private static final Comparator<SegmentId> ORDER =
      Comparator.comparingInt(SegmentId::round)
          .thenComparing(SegmentId::kind)
          .thenComparingInt(SegmentId::generation)
          .thenComparingInt(SegmentId::sequence);

  /** How far a segment reaches. */
  public enum Kind implements SnakeCaseLabeled {
    /** It ends before the read of its round's settled primary. */
    OPEN,
    /** It ends with that read. */
    CLOSED,
    /** It is the whole recording, with the final read of the sealed ledger's writes. */
    SEALED,
    /**
     * It is like an open or closed one, with a read or a finding that the ledger had not decided
     * yet. It counts only if the attempt ends without the round's closed segment.
     */
    PROPOSED
  }

  /** Returns the ID whose {@link #formatFileName} is {@code name}, if there is one. */
  public static Optional<SegmentId> parseFileName(String name) {
    return Optional.of(FILE_NAME.matcher(name))
        .filter(Matcher::matches)
        .map(
            fields ->
                new SegmentId(
                    Integer.parseInt(fields.group(1)),
                    Kind.valueOf(fields.group(2).toUpperCase(Locale.ROOT)),
                    Integer.parseInt(fields.group(3)),
                    Integer.parseInt(fields.group(4))))
        .filter(id -> id.formatFileName().equals(name));
  }

  public String formatFileName() {
    return String.format(
        Locale.ROOT, "%06d-%s-%d-%d.zip", round, kind.getLabel(), generation, sequence);
  }

  @Override
  public int compareTo(SegmentId other) {
    return ORDER.compare(this, other);
  }
}
