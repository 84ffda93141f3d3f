package org.lossmeter.control;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowScan;

/**
 * The identities in a node's state and log. {@code log} is empty unless {@code logReadable}.
 *
 * @param logPurged whether {@code state} may hold rows that {@code log} lacks
 * @param complete false if rows from before a cursor were skipped
 */
public record FinalRows(
    RowScan state, RowScan log, boolean logReadable, boolean logPurged, boolean complete) {
  /** Reads and checks every row of {@code node}. */
  public static FinalRows scanNode(RowReader reader, String attemptId, String node)
      throws IOException {
    RowCollector state = new RowCollector(attemptId);
    RowCollector log = new RowCollector(attemptId);
    reader.readState(node, state::createSink);
    boolean logPurged =
        reader.isLogReadable() && reader.readLog(node, log::createSink) == LogCoverage.PURGED;
    return new FinalRows(state.finish(), log.finish(), reader.isLogReadable(), logPurged, true);
  }

  /**
   * Reads and checks the rows after {@code cursor}, or every row if it is not valid on {@code
   * node}.
   */
  public static FinalRows scanNewRows(
      RowReader reader, String attemptId, String node, String cursor) throws IOException {
    RowCollector state = new RowCollector(attemptId);
    RowCollector log = new RowCollector(attemptId);
    return !cursor.equals(RowReader.NO_CURSOR)
            && reader.readNewRows(node, cursor, state::createSink, log::createSink)
        ? new FinalRows(state.finish(), log.finish(), reader.isLogReadable(), true, false)
        : scanNode(reader, attemptId, node);
  }

  public void writeFile(Path file) throws IOException {
    try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(file))) {
      state.writeTo(output);
      log.writeTo(output);
      output.writeBoolean(logReadable);
      output.writeBoolean(logPurged);
      output.writeBoolean(complete);
    }
  }

  static FinalRows readFile(Path file) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      return new FinalRows(
          RowScan.readFrom(input),
          RowScan.readFrom(input),
          input.readBoolean(),
          input.readBoolean(),
          input.readBoolean());
    }
  }
}
