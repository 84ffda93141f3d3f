package org.lossmeter.database.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.IoFutures;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.protocol.RequestParser;
import org.lossmeter.database.replication.WriteSession;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.state.ListRange;
import org.lossmeter.network.Resp;

/**
 * One client's requests and replies, in order. Writes are pipelined. Any other request waits until
 * the connection's writes are acknowledged, and reading stops while a request waits or the client
 * does not take its replies. Confined to the event loop.
 */
public final class ClientConnection extends ChannelInboundHandlerAdapter implements WriteSession {
  private static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 16 << 10;
  private static final int REPLY_CHUNK_BYTES = 64 << 10;
  private static final int POLL_BUFFER_BYTES = 1 << 10;

  private final Channel channel;
  private final ServerLoop loop;
  private final CommandDispatcher dispatcher;
  private final RequestParser parser = new RequestParser();
  private final ArrayDeque<ByteBuf> unparsedInput = new ArrayDeque<>(2);
  private final IoTask processTask = this::processRequests;
  private @Nullable ByteBuf output;
  private @Nullable ListRange unsentRange;
  private @Nullable String protocolError;
  private String name = "";
  private int pendingWriteCount;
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

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (finished) {
      ReferenceCountUtil.release(message);
      return;
    }
    unparsedInput.add((ByteBuf) message);
    loop.runTask(processTask);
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
    dispatcher.addConnection(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    finished = true;
    dispatcher.removeConnection(this);
    loop.removeProbeConnection(this);
    unparsedInput.forEach(ByteBuf::release);
    unparsedInput.clear();
  }

  @Override
  public void acknowledgeWrite(long listLength) {
    pendingWriteCount--;
    if (!finished) {
      Resp.writeInteger(getOutput(), listLength);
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
    while (!finished && !replyDeferred && channel.isWritable() && processNextRequest()) {
      if (output != null && output.readableBytes() >= REPLY_CHUNK_BYTES) {
        flushOutput();
      }
    }
    flushOutput();
    if (!finished && channel.config().isAutoRead() != unparsedInput.isEmpty()) {
      channel.config().setAutoRead(unparsedInput.isEmpty());
    }
  }

  /**
   * Reads and executes requests without waiting for a readiness event. Needs the epoll transport.
   */
  void pollSocket() throws IOException {
    if (finished
        || !channel.isActive()
        || !unparsedInput.isEmpty()
        || !(channel instanceof UnixChannel socket)) {
      return;
    }
    ByteBuf input = channel.alloc().directBuffer(POLL_BUFFER_BYTES);
    try {
      // The end of the stream is left to the readiness event.
      input.writerIndex(
          Math.max(
              0, socket.fd().read(input.nioBuffer(0, POLL_BUFFER_BYTES), 0, POLL_BUFFER_BYTES)));
    } catch (IOException e) {
      close();
    }
    if (input.isReadable()) {
      unparsedInput.add(input);
      processRequests();
    } else {
      input.release();
    }
  }

  ByteBuf getOutput() {
    if (output == null) {
      output = channel.alloc().ioBuffer();
    }
    return output;
  }

  /** Replies with {@code range}, as fast as the client reads it. */
  void sendRange(ListRange range) {
    Resp.writeArrayHeader(getOutput(), range.getRowCount());
    unsentRange = range;
  }

  /** Replies with {@code content} once it is complete. Later requests wait until then. */
  void sendDeferredBulk(CompletableFuture<ByteWriter> content) {
    replyDeferred = true;
    IoTask sendTask =
        () -> {
          ByteWriter bytes = IoFutures.awaitResult(content);
          replyDeferred = false;
          if (!finished) {
            Resp.writeBulk(getOutput(), bytes.getArray(), 0, bytes.getLength());
            processRequests();
          }
        };
    content.whenComplete((bytes, failure) -> loop.scheduleTask(0, sendTask));
  }

  boolean hasPendingWrites() {
    return pendingWriteCount > 0;
  }

  void addPendingWrite() {
    pendingWriteCount++;
  }

  boolean isAuthenticated() {
    return authenticated;
  }

  void markAuthenticated() {
    authenticated = true;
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
    flushOutput();
    List<ByteBuf> input = List.copyOf(unparsedInput);
    unparsedInput.clear();
    channel.config().setAutoRead(true);
    channel.pipeline().replace(this, null, handler);
    input.forEach(channel.pipeline()::fireChannelRead);
  }

  void close() {
    finished = true;
    flushOutput();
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
        Resp.writeError(getOutput(), protocolError);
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
    boolean complete = false;
    while (!complete && protocolError == null && !unparsedInput.isEmpty()) {
      try {
        complete = parser.parseRequest(unparsedInput.element(), maxBytes);
      } catch (MalformedDataException e) {
        protocolError = "ERR Protocol error: " + e.getMessage();
      }
      if (!unparsedInput.element().isReadable()) {
        unparsedInput.remove().release();
      }
    }
    return complete;
  }

  private void sendValues(@Nullable ByteReader values) {
    if (values == null) {
      unsentRange = null;
      return;
    }
    while (values.hasRemaining()) {
      int length = values.readSize();
      Resp.writeBulk(getOutput(), values.getArray(), values.skipBytes(length), length);
    }
  }

  private void flushOutput() {
    ByteBuf replies = output;
    if (replies != null) {
      output = null;
      channel.writeAndFlush(replies, channel.voidPromise());
    }
  }
}
