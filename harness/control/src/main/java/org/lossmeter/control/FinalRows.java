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

/** The identities in a node's state and log. {@code log} is empty unless {@code logReadable}. */
public record FinalRows(RowScan state, RowScan log, boolean logReadable, boolean logPurged) {
  /** Reads and checks every row of {@code node}. */
  public static FinalRows scanNode(RowReader reader, String attemptId, String node)
      throws IOException {
    RowCollector state = new RowCollector(attemptId);
    RowCollector log = new RowCollector(attemptId);
    reader.readState(node, state::createSink);
    boolean logPurged =
        reader.isLogReadable() && reader.readLog(node, log::createSink) == LogCoverage.PURGED;
    return new FinalRows(state.finish(), log.finish(), reader.isLogReadable(), logPurged);
  }

  public void writeFile(Path file) throws IOException {
    try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(file))) {
      state.writeTo(output);
      log.writeTo(output);
      output.writeBoolean(logReadable);
      output.writeBoolean(logPurged);
    }
  }

  static FinalRows readFile(Path file) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      return new FinalRows(
          RowScan.readFrom(input),
          RowScan.readFrom(input),
          input.readBoolean(),
          input.readBoolean());
    }
  }
}
