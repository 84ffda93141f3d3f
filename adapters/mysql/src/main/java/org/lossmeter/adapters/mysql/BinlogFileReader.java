package org.lossmeter.adapters.mysql;

import com.github.shyiko.mysql.binlog.network.ServerException;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.RowSink;
import org.lossmeter.settings.AttemptPlan;

/**
 * Reads one binary log file once, over the replication protocol. The read succeeds only if the
 * events cover the file without a gap. Not thread-safe.
 */
final class BinlogFileReader {
  private static final int READ_TIMEOUT_MILLIS = 60_000;
  static final int FIRST_EVENT_OFFSET = 4;
  private static final Pattern TORN_FILE_ERROR =
      Pattern.compile("bogus data in log event|binlog truncated in the middle of event");
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(1);

  private final AttemptPlan plan;
  private final MysqlConnector connector;
  private final String fileName;
  private final long fileBytes;
  private final BinlogDecoder decoder;
  private @Nullable Exception failure;
  private @Nullable IOException decodingFailure;

  BinlogFileReader(AdapterContext context, String fileName, long startOffset, long fileBytes) {
    this.plan = context.plan();
    this.connector = MysqlConnector.forReads(context);
    this.fileName = fileName;
    this.fileBytes = fileBytes;
    decoder = new BinlogDecoder(ProbeTable.forAttempt(plan.attemptId()), startOffset);
  }

  /** Returns whether the server wrote no file before this one. */
  boolean isFirstFile() {
    return fileName.endsWith(".000001");
  }

  /**
   * Returns whether the server found the rest of the file incomplete, as after a power cut with
   * {@code sync_binlog=0}.
   */
  boolean isTorn() {
    return fileBytes < FIRST_EVENT_OFFSET
        || (failure instanceof ServerException error
            && TORN_FILE_ERROR.matcher(String.valueOf(error.getMessage())).find());
  }

  /**
   * The server lists a transaction before it has synced it, and sends it only afterwards, so a
   * short read is continued.
   */
  void readRows(String node, RowSink sink) throws IOException {
    if (!Polling.waitUntil(SYNC_TIMEOUT, () -> isComplete() || readAvailableRows(node, sink))
        && !readAvailableRows(node, sink)) {
      throw new IOException(
          "read "
              + decoder.getNextOffset()
              + " of "
              + fileBytes
              + " bytes of "
              + fileName
              + " on "
              + node,
          failure);
    }
  }

  /** Returns whether it reached the last complete event of the file. */
  private boolean readAvailableRows(String node, RowSink sink) throws IOException {
    streamEvents(node, event -> consumeEvent(event, sink));
    if (decodingFailure != null) {
      throw decodingFailure;
    }
    return isComplete() || isTorn();
  }

  /**
   * Passes events, also those of later files, to {@code consumer} until it returns false or the
   * stream ends. Returns the error that ended it, if any.
   */
  Optional<Exception> streamEvents(String node, Predicate<byte[]> consumer) throws IOException {
    Polling.awaitCondition(
        "a free connection to " + node,
        Duration.ofMillis(READ_TIMEOUT_MILLIS),
        IOException::new,
        () -> tryStreamEvents(node, consumer));
    if (failure instanceof ServerException error
        && error.getErrorCode() == MysqlErrors.MISSING_PRIVILEGE) {
      throw new PermanentSetupException(
          "cannot read the binary log of " + node + ": " + error.getMessage(), error);
    }
    return Optional.ofNullable(failure);
  }

  /** Returns false if the server refused the connection at a limit. */
  private boolean tryStreamEvents(String node, Predicate<byte[]> consumer) throws IOException {
    try (BinlogConnection connection = new BinlogConnection()) {
      readStream(
          connection.requestStream(
              () -> connector.openUnlimitedConnection(node, Duration.ofMillis(READ_TIMEOUT_MILLIS)),
              fileName,
              decoder.getNextOffset()),
          consumer);
      return true;
    } catch (SQLException e) {
      if (MysqlErrors.isConnectionLimit(e.getErrorCode())) {
        return false;
      }
      throw new IOException("cannot request the binary log of " + node + ": " + e.getMessage(), e);
    }
  }

  /** The user's statements commit with the probe rows, and can have any size. */
  private void readStream(BinlogStream stream, Predicate<byte[]> consumer) {
    try {
      stream.readEvents(plan.settings().load().sql() != null, consumer);
    } catch (IOException e) {
      failure = Objects.requireNonNullElse(failure, e);
    }
  }

  private boolean isComplete() {
    return decoder.getNextOffset() >= fileBytes;
  }

  /** Returns false at the end of the file, or if {@code event} cannot be decoded. */
  private boolean consumeEvent(byte[] event, RowSink sink) {
    try {
      decoder.decodeEvent(event, sink);
      return !isComplete();
    } catch (IOException | RuntimeException e) {
      decodingFailure = new IOException("cannot decode " + fileName + ": " + e, e);
      return false;
    }
  }
}
