package org.lossmeter.database.log;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;

/**
 * Summarizes a log by the last position of each of its epochs, in log order. An epoch has one
 * writer, so two logs that share an epoch are identical up to the earlier of its two ends.
 */
public record LogHistory(List<LogPosition> epochEnds) {
  public static final LogHistory EMPTY = new LogHistory(List.of());

  public LogPosition getEnd() {
    return epochEnds.isEmpty() ? LogPosition.START : epochEnds.get(epochEnds.size() - 1);
  }

  /** Returns the end of the log without the batches of {@code epoch}. */
  public LogPosition findEndWithout(long epoch) {
    for (int index = epochEnds.size() - 1; index >= 0; index--) {
      if (epochEnds.get(index).epoch() != epoch) {
        return epochEnds.get(index);
      }
    }
    return LogPosition.START;
  }

  /** Returns the history after the log was extended by one batch, or truncated, to {@code end}. */
  public LogHistory withEnd(LogPosition end) {
    List<LogPosition> ends = new ArrayList<>(epochEnds.size() + 1);
    for (LogPosition epochEnd : epochEnds) {
      if (epochEnd.epoch() < end.epoch()) {
        ends.add(epochEnd);
      }
    }
    if (end.offset() > 0) {
      ends.add(end);
    }
    return new LogHistory(ends);
  }

  /**
   * Returns whether the log has the batch that ends at {@code position}, and so all earlier ones.
   */
  public boolean contains(LogPosition position) {
    return findCommonEnd(EMPTY.withEnd(position)).equals(position);
  }

  /** Returns the end of the longest common prefix of the two logs. */
  public LogPosition findCommonEnd(LogHistory other) {
    LogPosition commonEnd = LogPosition.START;
    for (LogPosition end : epochEnds) {
      for (LogPosition otherEnd : other.epochEnds) {
        if (end.epoch() == otherEnd.epoch()) {
          commonEnd = end.offset() <= otherEnd.offset() ? end : otherEnd;
        }
      }
    }
    return commonEnd;
  }

  public void writeTo(ByteWriter output) {
    output.writeVarint(epochEnds.size());
    epochEnds.forEach(end -> end.writeTo(output));
  }

  public static LogHistory readFrom(ByteReader input) {
    List<LogPosition> ends = new ArrayList<>();
    for (int remaining = input.readSize(); remaining > 0; remaining--) {
      ends.add(LogPosition.readFrom(input));
    }
    return new LogHistory(ends);
  }
}
