package org.lossmeter.database.server;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.IoFutures;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.protocol.RequestParser;
import org.lossmeter.database.replication.PrimaryRole;
import org.lossmeter.database.replication.WriteSession;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.state.ListRange;
import org.lossmeter.network.DirectHandler;
import org.lossmeter.network.Resp;
import org.lossmeter.network.SendBuffer;

/**
 * One client's requests and replies, in order. Writes are pipelined. Any other request waits until
 * the connection's writes are acknowledged, and reading stops while a request waits or the client
 * does not take its replies. Confined to the event loop.
 */
public final class ClientConnection extends DirectHandler implements WriteSession {
  private static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 16 << 10;
  private static final int REPLY_CHUNK_BYTES = 64 << 10;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** This many empty reads cost about as much as a return to epoll. */
  private static final int MAX_EMPTY_POLL_COUNT = 8;

  private final Channel channel;
  private final ServerLoop loop;
  private final CommandDispatcher dispatcher;
  private final RequestParser parser = new RequestParser();
  private final SendBuffer output = new SendBuffer();
  private final IoTask processTask = this::processRequests;
  private @Nullable ListRange unsentRange;
  private @Nullable String protocolError;
  private @Nullable PrimaryRole pinnedRole;
  private boolean rolePinned;
  private String name = "";
  private int pendingWriteCount;
  private int emptyPollCount;
  private long deferredBytes;
  private boolean retryScheduled;
  private boolean polled;
  private boolean readSuspended;
  private boolean requestWaiting;
  private boolean replyDeferred;
  private boolean resumeRequested;
  private boolean authenticated;
  private boolean finished;

  public ClientConnection(Channel channel, ServerLoop loop, CommandDispatcher dispatcher) {
    this.channel = channel;
    this.loop = loop;
    this.dispatcher = dispatcher;
  }

  /** {@code listener} may run on any thread. */
  void addCloseListener(Runnable listener) {
    channel.closeFuture().addListener(closed -> listener.run());
  }

  @Override
  public void receiveBytes(byte[] bytes, int length) {
    if (!finished) {
      parser.addInput(bytes, length);
      loop.runTask(processTask);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      loop.scheduleTask(0, processTask);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    super.handlerAdded(context);
    dispatcher.addConnection(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    super.handlerRemoved(context);
    finished = true;
    dispatcher.removeConnection(this);
    loop.removeProbeConnection(this);
  }

  @Override
  public void acknowledgeWrite(long listLength) {
    pendingWriteCount--;
    if (!finished) {
      Resp.writeInteger(output, listLength);
      if (!resumeRequested) {
        resumeRequested = true;
        loop.resumeAfterTask(this);
      }
    }
  }

  @Override
  public void abortWrites() {
    close();
  }

  /** Executes the buffered requests that need not wait, and sends the replies. */
  void processRequests() throws IOException {
    resumeRequested = false;
    while (!finished && !replyDeferred && isChannelWritable() && processNextRequest()) {
      if (output.getLength() >= REPLY_CHUNK_BYTES) {
        sendBuffer(output);
      }
    }
    parser.retainInput();
    sendBuffer(output);
    if (!finished && readSuspended != parser.hasInput()) {
      readSuspended = parser.hasInput();
      channel.config().setAutoRead(!readSuspended);
    }
  }

  /**
   * Reads and executes requests without a readiness event. Returns false if the connection needs
   * such an event, or has become idle.
   */
  boolean pollSocket() {
    int length = tryReceive();
    emptyPollCount = length == 0 ? emptyPollCount + 1 : 0;
    return length >= 0 && emptyPollCount < MAX_EMPTY_POLL_COUNT;
  }

  /** Polls a connection that writes, and returns whether it relies on the next call. */
  boolean pollWrites() {
    polled = pollSocket() && trySuspendEvents();
    if (!polled) {
      resumeEvents();
    }
    return polled;
  }

  void stopPolling() {
    polled = false;
    resumeEvents();
  }

  SendBuffer getOutput() {
    return output;
  }

  /** Replies with {@code range}, as fast as the client reads it. */
  void sendRange(ListRange range) {
    Resp.writeArrayHeader(output, range.getRowCount());
    unsentRange = range;
  }

  /** Returns the memory of the replies that the client has not taken yet. */
  long countUnsentBytes() {
    return deferredBytes
        + (unsentRange == null ? 0 : unsentRange.getBufferedBytes())
        + (channel.isActive() ? channel.bytesBeforeWritable() : 0);
  }

  /** Has the waiting request executed again after a short delay. */
  void scheduleRetry() {
    if (!retryScheduled) {
      retryScheduled = true;
      loop.scheduleTask(
          RETRY_DELAY_NANOS,
          () -> {
            retryScheduled = false;
            processRequests();
          });
    }
  }

  /**
   * Replies with {@code content} once it is complete. Later requests wait until then.
   *
   * @param reservedBytes the memory that computing {@code content} may need
   */
  void sendDeferredBulk(CompletableFuture<ByteWriter> content, long reservedBytes) {
    replyDeferred = true;
    deferredBytes = reservedBytes;
    IoTask sendTask =
        () -> {
          ByteWriter bytes = IoFutures.awaitResult(content);
          replyDeferred = false;
          deferredBytes = 0;
          if (!finished) {
            // The content can be too large for a second copy on the heap.
            Resp.writeBulkHeader(output, bytes.getLength());
            sendBuffer(output);
            sendBytes(bytes.getArray(), bytes.getLength());
            Resp.writeLineEnd(output);
            processRequests();
          }
        };
    content.whenComplete((bytes, failure) -> loop.scheduleTask(0, sendTask));
  }

  boolean hasPendingWrites() {
    return pendingWriteCount > 0;
  }

  /** The caller must submit the write, whose group commit then polls this connection. */
  void addPendingWrite() {
    pendingWriteCount++;
    if (!polled) {
      emptyPollCount = 0;
      polled = loop.addWriter(this);
    }
  }

  boolean isAuthenticated() {
    return authenticated;
  }

  void markAuthenticated() {
    authenticated = true;
  }

  /** Restricts the writes to {@code role}, which is null if the node is not primary. */
  void pinPrimaryRole(@Nullable PrimaryRole role) {
    pinnedRole = role;
    rolePinned = true;
  }

  boolean mayWriteTo(PrimaryRole role) {
    return !rolePinned || role.equals(pinnedRole);
  }

  String getName() {
    return name;
  }

  void setName(String name) {
    this.name = name;
  }

  /** Ends RESP on this connection and passes it, with its unparsed input, to {@code handler}. */
  void replaceHandler(ChannelHandler handler) {
    finished = true;
    sendBuffer(output);
    byte[] input = parser.takeInput();
    channel.config().setAutoRead(true);
    // A replacement would detach the socket's receiver after the new handler has attached itself.
    channel.pipeline().remove(this).addLast(handler);
    if (input.length > 0) {
      channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(input));
    }
  }

  void close() {
    finished = true;
    sendBuffer(output);
    channel.close();
  }

  /** Advances by one request, or by one part of a long reply. Returns false if it cannot. */
  private boolean processNextRequest() throws IOException {
    if (unsentRange != null) {
      sendValues(unsentRange.pollValues());
      return true;
    }
    if (!requestWaiting && !parseNextRequest()) {
      if (protocolError != null && !hasPendingWrites()) {
        Resp.writeError(output, protocolError);
        close();
      }
      return false;
    }
    requestWaiting = !dispatcher.tryExecute(this, parser.getRequest());
    return !requestWaiting;
  }

  private boolean parseNextRequest() {
    int maxBytes =
        authenticated ? RequestParser.MAX_REQUEST_BYTES : MAX_UNAUTHENTICATED_REQUEST_BYTES;
    try {
      return protocolError == null && parser.parseRequest(maxBytes);
    } catch (MalformedDataException e) {
      protocolError = "ERR Protocol error: " + e.getMessage();
      return false;
    }
  }

  private void sendValues(@Nullable ByteReader values) {
    if (values == null) {
      unsentRange = null;
      return;
    }
    while (values.hasRemaining()) {
      int length = values.readSize();
      Resp.writeBulk(output, values.getArray(), values.skipBytes(length), length);
    }
  }
}
