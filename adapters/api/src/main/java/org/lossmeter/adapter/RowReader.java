package org.lossmeter.adapter;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowSink;

/**
 * Passes every stored row to a sink, or throws. Blocks. Each reading thread takes its own sink. The
 * load may be running: a read returns, once each, all rows that were stored before it began, and
 * any of the later ones.
 */
public interface RowReader extends AutoCloseable {
  /** The cursor that is valid on no node, so that the next read is complete. */
  String NO_CURSOR = "";

  boolean isLogReadable();

  void readState(String node, Supplier<RowSink> sinks) throws IOException;

  /** Reads the node's own commit log. Called only if {@link #isLogReadable}. */
  LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException;

  /**
   * Waits until the primary {@code node} has applied the log that it received before its promotion.
   * It writes nothing, ends no session and starts no stopped applier.
   */
  default void awaitBacklog(String node, Duration timeout) throws IOException {
    throw new IOException("the adapter cannot read " + node + " while the load runs");
  }

  /**
   * Returns a cursor for {@link #readNewRows} on any node, in any process.
   *
   * @param previousCursor an earlier cursor or {@link #NO_CURSOR}; it only saves work
   */
  default String takeCursor(String primary, String previousCursor) throws IOException {
    return NO_CURSOR;
  }

  /**
   * Reads every row of the state, and then of a readable log, whose write was sent after {@code
   * cursor} was taken. Older rows may be included.
   *
   * @return false if {@code cursor} cannot be proved valid on {@code node}. The caller then
   *     discards the rows and reads everything
   */
  default boolean readNewRows(
      String node, String cursor, Supplier<RowSink> stateSinks, Supplier<RowSink> logSinks)
      throws IOException {
    return false;
  }

  /**
   * Counts the state rows of {@code node} that {@link #readNewRows} skips for the valid {@code
   * cursor}. It must count only rows that were stored when {@code cursor} was taken: one that
   * arrived later would hide one that is gone.
   *
   * @return empty if the adapter cannot count them. The caller then reads everything, as it does if
   *     the count differs from that of the rows which it has verified
   */
  default OptionalLong countOlderRows(String node, String cursor) throws IOException {
    return OptionalLong.empty();
  }

  /**
   * Combines {@link #readNewRows} and {@link #countOlderRows}. An adapter whose {@link #takeCursor}
   * reads the new rows overrides it, so as not to read them again.
   *
   * @param nextCursor a cursor that was just taken on {@code node}, or {@link #NO_CURSOR}
   * @return empty if the caller must discard the rows and read everything
   */
  default Optional<SkippedRows> readRound(
      String node,
      String cursor,
      String nextCursor,
      Supplier<RowSink> stateSinks,
      Supplier<RowSink> logSinks)
      throws IOException {
    if (!readNewRows(node, cursor, stateSinks, logSinks)) {
      return Optional.empty();
    }
    try {
      return countOlderRows(node, cursor).stream()
          .mapToObj(count -> new SkippedRows(count, new IdentitySet()))
          .findFirst();
    } catch (IOException failure) {
      // A count of a large table may time out where a streamed read does not.
      return Optional.empty();
    }
  }

  /**
   * Returns the accounts of {@code load.workload: transfer} from one snapshot, in a fixed order.
   */
  default List<AccountBalance> readBalances(String node) throws IOException {
    throw new IOException("the adapter cannot read the accounts of " + node);
  }

  @Override
  void close();
}
