package org.lossmeter.database.log;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;

/**
 * A batch boundary in the log. Replicas store the primary's bytes unchanged, so a position means
 * the same on every node whose log contains it.
 *
 * @param epoch the epoch of the batch that ends here; see {@link #computeEpoch}
 * @param recordCount the number of records before the boundary
 * @param offset the number of bytes before the boundary
 */
public record LogPosition(long epoch, long recordCount, long offset) {
  public static final LogPosition START = new LogPosition(0, 0, 0);
  private static final Pattern TEXT_FORMAT = Pattern.compile("(\\d{1,18}):(\\d{1,18}):(\\d{1,18})");
  private static final int INCARNATION_BITS = 20;
  public static final long MAX_TERM = Long.MAX_VALUE >> INCARNATION_BITS;

  /**
   * Identifies one process acting as primary in one term. The term alone is not enough: with {@code
   * failover.restart_as_primary}, two processes can write different batches at one offset in the
   * same term.
   */
  public static long computeEpoch(long term, int incarnation) {
    return (term << INCARNATION_BITS) | Objects.checkIndex(incarnation, 1 << INCARNATION_BITS);
  }

  public long term() {
    return epoch >> INCARNATION_BITS;
  }

  /** The generated method links method handles, which costs each restart about 20 ms. */
  @Override
  public boolean equals(Object other) {
    return other instanceof LogPosition position
        && epoch == position.epoch
        && recordCount == position.recordCount
        && offset == position.offset;
  }

  @Override
  public int hashCode() {
    return Objects.hash(epoch, recordCount, offset);
  }

  /** Returns {@code epoch:recordCount:offset}. */
  public String formatText() {
    return epoch + ":" + recordCount + ":" + offset;
  }

  /** Parses the result of {@link #formatText}; empty for any other text. */
  public static Optional<LogPosition> parseText(String text) {
    Matcher fields = TEXT_FORMAT.matcher(text);
    return fields.matches()
        ? Optional.of(
            new LogPosition(
                Long.parseLong(fields.group(1)),
                Long.parseLong(fields.group(2)),
                Long.parseLong(fields.group(3))))
        : Optional.empty();
  }

  public void writeTo(ByteWriter output) {
    output.writeVarint(epoch);
    output.writeVarint(recordCount);
    output.writeVarint(offset);
  }

  public static LogPosition readFrom(ByteReader input) {
    return new LogPosition(input.readVarint(), input.readVarint(), input.readVarint());
  }
}
