package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.SkippedRows;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.RowBatch;
import org.lossmeter.recording.RowSink;

/** Runs {@code deliveryListener} before each row or batch that {@code reader} delivers. */
record CountingRowReader(RowReader reader, Runnable deliveryListener) implements RowReader {
  @Override
  public boolean isLogReadable() {
    return reader.isLogReadable();
  }

  @Override
  public void readState(String node, Supplier<RowSink> sinks) throws IOException {
    reader.readState(node, wrapSinks(sinks));
  }

  @Override
  public LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException {
    return reader.readLog(node, wrapSinks(sinks));
  }

  @Override
  public boolean readNewRows(
      String node, String cursor, Supplier<RowSink> stateSinks, Supplier<RowSink> logSinks)
      throws IOException {
    return reader.readNewRows(node, cursor, wrapSinks(stateSinks), wrapSinks(logSinks));
  }

  @Override
  public Optional<SkippedRows> readRound(
      String node,
      String cursor,
      String nextCursor,
      Supplier<RowSink> stateSinks,
      Supplier<RowSink> logSinks)
      throws IOException {
    return reader.readRound(node, cursor, nextCursor, wrapSinks(stateSinks), wrapSinks(logSinks));
  }

  @Override
  public OptionalLong countOlderRows(String node, String cursor) throws IOException {
    return reader.countOlderRows(node, cursor);
  }

  @Override
  public List<AccountBalance> readBalances(String node) throws IOException {
    return reader.readBalances(node);
  }

  @Override
  public void close() {
    reader.close();
  }

  private Supplier<RowSink> wrapSinks(Supplier<RowSink> sinks) {
    return () -> new CountingSink(sinks.get(), deliveryListener);
  }

  private record CountingSink(RowSink sink, Runnable deliveryListener) implements RowSink {
    @Override
    public void acceptRow(
        byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
      deliveryListener.run();
      sink.acceptRow(key, keyOffset, keyLength, value, valueOffset, valueLength);
    }

    @Override
    public void acceptRows(RowBatch rows) {
      deliveryListener.run();
      sink.acceptRows(rows);
    }
  }
}
