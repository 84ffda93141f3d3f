package org.lossmeter.adapters.mysql;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.event.Event;
import com.github.shyiko.mysql.binlog.event.EventData;
import com.github.shyiko.mysql.binlog.event.EventHeaderV4;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.WriteRowsEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.EventDeserializer;
import com.github.shyiko.mysql.binlog.network.SSLMode;
import com.github.shyiko.mysql.binlog.network.ServerException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapters.ClientTls;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.RowSink;
import org.lossmeter.settings.AttemptPlan;

/**
 * Reads one binary log file once, over the replication protocol. The client library skips events
 * that it cannot decode and returns normally after a disconnect, so the read succeeds only if the
 * events cover the file without a gap. Not thread-safe.
 */
final class BinlogFileReader extends BinaryLogClient.AbstractLifecycleListener {
  /** A strong reference keeps the level, which suppresses a message per connection. */
  private static final Logger LIBRARY_LOGGER =
      Logger.getLogger(BinaryLogClient.class.getPackageName());

  private static final int READ_TIMEOUT_MILLIS = 60_000;
  private static final int FIRST_EVENT_OFFSET = 4;
  private static final Pattern TORN_FILE_ERROR =
      Pattern.compile("bogus data in log event|binlog truncated in the middle of event");
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(1);

  static {
    LIBRARY_LOGGER.setLevel(Level.WARNING);
  }

  private final AttemptPlan plan;
  private final @Nullable ClientTls tls;
  private final String tableName;
  private final String fileName;
  private final long fileBytes;
  private long nextOffset = FIRST_EVENT_OFFSET;
  private long probeTableId = -1;
  private @Nullable Exception failure;

  BinlogFileReader(AdapterContext context, String fileName, long fileBytes) {
    this.plan = context.plan();
    this.tls = ClientTls.of(context);
    this.fileName = fileName;
    this.fileBytes = fileBytes;
    tableName = ProbeTable.forAttempt(plan.attemptId()).name();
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
    return failure instanceof ServerException error
        && TORN_FILE_ERROR.matcher(String.valueOf(error.getMessage())).find();
  }

  /** Makes the read start at the event at {@code offset}. */
  void skipTo(long offset) {
    nextOffset = offset;
  }

  /**
   * The server lists a transaction before it has synced it, and sends it only afterwards, so a
   * short read is continued.
   */
  void readRows(String node, RowSink sink) throws IOException {
    if (!Polling.waitUntil(
            SYNC_TIMEOUT, () -> nextOffset == fileBytes || readAvailableRows(node, sink))
        && !readAvailableRows(node, sink)) {
      throw new IOException(
          "read " + nextOffset + " of " + fileBytes + " bytes of " + fileName + " on " + node,
          failure);
    }
  }

  /** Returns whether it reached the last complete event of the file. */
  private boolean readAvailableRows(String node, RowSink sink) throws IOException {
    try (Socket socket = new Socket()) {
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      BinaryLogClient client = createClient(plan.getProcess(node).address());
      client.setSocketFactory(() -> socket);
      if (tls != null) {
        ClientTls requiredTls = tls;
        client.setSSLMode(SSLMode.REQUIRED);
        client.setSslSocketFactory(plain -> Uncheck.get(() -> requiredTls.wrapSocket(node, plain)));
      }
      client.registerLifecycleListener(this);
      client.registerEventListener(
          event -> {
            if (!socket.isClosed() && !consumeEvent(event, sink)) {
              CloseHelper.quietClose(socket);
            }
          });
      client.connect();
    }
    return nextOffset == fileBytes || isTorn();
  }

  @Override
  public void onCommunicationFailure(BinaryLogClient client, Exception cause) {
    failure = Objects.requireNonNullElse(failure, cause);
  }

  @Override
  public void onEventDeserializationFailure(BinaryLogClient client, Exception cause) {
    onCommunicationFailure(client, cause);
  }

  private BinaryLogClient createClient(Endpoint address) {
    BinaryLogClient client =
        new BinaryLogClient(
            address.host(), address.port(), NodeSchema.ADMIN_USER, NodeSchema.derivePassword(plan));
    EventDeserializer deserializer = new EventDeserializer();
    deserializer.setCompatibilityMode(
        EventDeserializer.CompatibilityMode.CHAR_AND_BINARY_AS_BYTE_ARRAY);
    client.setEventDeserializer(deserializer);
    client.setBlocking(false);
    client.setKeepAlive(false);
    client.setConnectTimeout(READ_TIMEOUT_MILLIS);
    client.setUseSendAnnotateRowsEvent(true);
    client.setBinlogFilename(fileName);
    client.setBinlogPosition(nextOffset);
    return client;
  }

  /** Returns false at the end of the file or at a gap. */
  private boolean consumeEvent(Event event, RowSink sink) {
    EventHeaderV4 header = event.getHeader();
    if (header.getNextPosition() == 0) {
      // The server generated this event for the stream; it is not in the file.
      return true;
    }
    if (header.getPosition() != nextOffset) {
      return false;
    }
    EventData data = event.getData();
    if (data instanceof TableMapEventData table) {
      if (table.getDatabase().equals(NodeSchema.DATABASE) && table.getTable().equals(tableName)) {
        probeTableId = table.getTableId();
      }
    } else if (data instanceof WriteRowsEventData write && write.getTableId() == probeTableId) {
      for (Object[] row : write.getRows()) {
        byte[] key = (byte[]) row[0];
        byte[] value = (byte[]) row[1];
        sink.acceptRow(key, 0, key.length, value, 0, value.length);
      }
    }
    nextOffset = header.getNextPosition();
    return nextOffset < fileBytes;
  }
}
