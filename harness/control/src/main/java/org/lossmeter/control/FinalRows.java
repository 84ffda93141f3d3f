package org.lossmeter.control;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.SkippedRows;
import org.lossmeter.common.Json;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;

/**
 * The identities in a node's state and log. {@code log} is empty unless {@code logReadable}.
 *
 * @param logCoverage unless it is complete, {@code state} may hold rows that {@code log} lacks
 * @param skippedRowCount the rows from before a cursor that the node has and {@code state} omits
 * @param balances the accounts at the time of {@code state}, if they were read
 */
public record FinalRows(
    RowScan state,
    RowScan log,
    boolean logReadable,
    LogCoverage logCoverage,
    long skippedRowCount,
    List<AccountBalance> balances) {
  private static final int MAX_SCAN_COUNT = 3;

  /** Reads and checks every row of {@code node}. */
  public static FinalRows scanNode(RowReader reader, String attemptId, String node)
      throws IOException {
    RowCollector state = new RowCollector(attemptId);
    RowCollector log = new RowCollector(attemptId);
    reader.readState(node, state::createSink);
    LogCoverage logCoverage =
        reader.isLogReadable() ? reader.readLog(node, log::createSink) : LogCoverage.COMPLETE;
    return new FinalRows(
        state.finish(), log.finish(), reader.isLogReadable(), logCoverage, 0, List.of());
  }

  /**
   * Like {@link #scanNode}, with the accounts. Each transfer raises two counters, so equal accounts
   * before and after the scan prove that it saw the same transactions.
   */
  public static FinalRows scanWithBalances(RowReader reader, String attemptId, String node)
      throws IOException {
    for (int scanCount = 0; scanCount < MAX_SCAN_COUNT; scanCount++) {
      List<AccountBalance> balances = reader.readBalances(node);
      FinalRows rows = scanNode(reader, attemptId, node);
      if (balances.equals(reader.readBalances(node))) {
        return new FinalRows(rows.state, rows.log, rows.logReadable, rows.logCoverage, 0, balances);
      }
    }
    throw new IOException(
        "the accounts of " + node + " changed during each of " + MAX_SCAN_COUNT + " reads");
  }

  /**
   * Reads and checks the rows after {@code cursor}, or every row if it is not valid on {@code node}
   * or the older rows cannot be counted.
   */
  public static FinalRows scanNewRows(
      RowReader reader, String attemptId, String node, String cursor, String nextCursor)
      throws IOException {
    RowCollector state = new RowCollector(attemptId);
    RowCollector log = new RowCollector(attemptId);
    Optional<SkippedRows> skipped =
        cursor.equals(RowReader.NO_CURSOR)
            ? Optional.empty()
            : reader.readRound(node, cursor, nextCursor, state::createSink, log::createSink);
    // Without older rows in the state, the log may still hold some.
    if (skipped.isEmpty() || skipped.get().olderRowCount() <= 0) {
      return scanNode(reader, attemptId, node);
    }
    RowScan returned = state.finish();
    return new FinalRows(
        returned.withValid(returned.valid().union(skipped.get().newRows())),
        log.finish(),
        reader.isLogReadable(),
        skipped.get().logComplete() ? LogCoverage.COMPLETE : LogCoverage.PURGED,
        skipped.get().olderRowCount(),
        List.of());
  }

  /** Returns whether {@code log} must hold each row of {@code state} from the cursor on. */
  public boolean hasCompleteLog() {
    return logReadable && logCoverage == LogCoverage.COMPLETE;
  }

  /** Returns {@code trial} with the coverage of this final read's log. */
  public TrialRecord addLogCoverage(TrialRecord trial) {
    return switch (logCoverage) {
      case COMPLETE -> trial;
      case EXPIRED -> trial.markLogPurged().withRoundLogsComplete(true);
      case PURGED -> trial.markLogPurged();
    };
  }

  public FinalRows withState(RowScan newState) {
    return new FinalRows(newState, log, logReadable, logCoverage, skippedRowCount, balances);
  }

  public void writeFile(Path file) throws IOException {
    try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(file))) {
      state.writeTo(output);
      log.writeTo(output);
      output.writeBoolean(logReadable);
      output.writeUTF(logCoverage.name());
      output.writeLong(skippedRowCount);
      output.write(Json.toBytes(balances));
    }
  }

  /** Decodes what {@link #writeFile} wrote, and leaves {@code stream} open. */
  static FinalRows readFrom(InputStream stream) throws IOException {
    DataInputStream input = new DataInputStream(new BufferedInputStream(stream));
    return new FinalRows(
        RowScan.readFrom(input),
        RowScan.readFrom(input),
        input.readBoolean(),
        LogCoverage.valueOf(input.readUTF()),
        input.readLong(),
        List.of(Json.fromBytes(input.readAllBytes(), AccountBalance[].class)));
  }
}
