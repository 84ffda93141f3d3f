package org.lossmeter.adapters.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.DecoderException;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.adapters.ClientTls;
import org.lossmeter.adapters.NodeResolver;
import org.lossmeter.network.DirectHandler;
import org.lossmeter.network.ReplyDelivery;
import org.lossmeter.network.Resp;
import org.lossmeter.network.SendBuffer;
import org.lossmeter.recording.Outcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends pipelined {@code RPUSH} commands to a RESP2 primary, without retries and without allocation
 * per write. Confined to its event loop.
 */
public final class RespWriteConnection extends DirectHandler implements WriteConnection {
  /** Error codes that a server sends only before it executes a command. */
  private static final Set<String> REJECTION_CODES =
      Set.of(
          "-READONLY",
          "-BUSY",
          "-OOM",
          "-NOAUTH",
          "-LOADING",
          "-NOREPLICAS",
          "-MASTERDOWN",
          "-MISCONF");

  private static final int MAX_LINE_BYTES = 4096;
  private static final int MAX_GROUP_BYTES = 64 << 10;
  private static final byte[] RPUSH_PREFIX = "*3\r\n$5\r\nRPUSH\r\n".getBytes(US_ASCII);
  private static final Logger LOGGER = LoggerFactory.getLogger(RespWriteConnection.class);

  private final RespDialect dialect;
  private final WriteListener listener;
  private final @Nullable NodeResolver resolver;
  private final byte[] confirmationRequest;
  private final byte[] keyPrefix;
  private final CompletableFuture<WriteConnection> ready = new CompletableFuture<>();
  private final ReplyDelivery delivery = new ReplyDelivery();
  private final SendBuffer output = new SendBuffer();
  private final StringBuilder line = new StringBuilder();

  /** The number of writes before the outstanding confirmation, or 0 if there is none. */
  private int groupSize;

  /** With a confirmation command: the replies to the oldest group's writes so far. */
  private final ArrayDeque<Outcome> unconfirmedOutcomes = new ArrayDeque<>();

  private @Nullable RespHandshake handshake;
  private @Nullable TermQuery termQuery;
  private @Nullable String answeringNode;
  private String processIdentity = "";
  private String originTerm = "";
  private int unflushedWriteCount;
  private long pendingWriteCount;
  private boolean expectsPrimaryCount;
  private boolean primaryConfirmed = true;
  private boolean demoted;
  private boolean desynchronized;
  private boolean closed;

  private record TermQuery(RespHandshake parser, CompletableFuture<String> result) {}

  private RespWriteConnection(
      RespDialect dialect, @Nullable NodeResolver resolver, WriteListener listener) {
    this.resolver = resolver;
    this.dialect = dialect;
    this.listener = listener;
    this.keyPrefix = dialect.keyPrefix().getBytes(US_ASCII);
    this.confirmationRequest =
        dialect.confirmationCommand().isEmpty()
            ? new byte[0]
            : Resp.encodeRequest(dialect.confirmationCommand());
    this.handshake = new RespHandshake(dialect);
  }

  /**
   * Connects through {@code connector}, which must put the given handler last in the pipeline.
   *
   * @param resolver null if the dialed node is the one that answers
   */
  public static CompletableFuture<WriteConnection> connect(
      BiFunction<ChannelHandler, ReplyDelivery, ChannelFuture> connector,
      RespDialect dialect,
      @Nullable NodeResolver resolver,
      WriteListener listener) {
    RespWriteConnection connection = new RespWriteConnection(dialect, resolver, listener);
    ChannelFuture connected = connector.apply(connection, connection.delivery);
    connected.addListener(
        result -> {
          if (!result.isSuccess()) {
            connection.ready.completeExceptionally(result.cause());
          }
        });
    connection.ready.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            connected.channel().close();
          }
        });
    return connection.ready;
  }

  @Override
  public boolean isWritable() {
    boolean groupFull = groupSize > 0 && output.getLength() >= MAX_GROUP_BYTES;
    return !closed && !demoted && !groupFull && isChannelWritable();
  }

  @Override
  public void send(byte[] key, int keyLength, byte[] value, int valueLength) {
    if (closed) {
      return;
    }
    output.writeBytes(RPUSH_PREFIX);
    Resp.writeBulk(output, keyPrefix, key, keyLength);
    Resp.writeBulk(output, value, 0, valueLength);
    unflushedWriteCount++;
    pendingWriteCount++;
  }

  /**
   * A confirmation blocks its connection for a replication round trip, so all writes that arrive
   * meanwhile wait here and share the next one.
   */
  @Override
  public void flush() {
    if (unflushedWriteCount == 0 || closed || groupSize > 0) {
      return;
    }
    if (confirmationRequest.length > 0) {
      output.writeBytes(confirmationRequest);
      groupSize = unflushedWriteCount;
    }
    unflushedWriteCount = 0;
    sendBuffer(output);
  }

  @Override
  public long getQueuedWriteCount() {
    ChannelOutboundBuffer sendQueue = getContext().channel().unsafe().outboundBuffer();
    return sendQueue != null && sendQueue.isEmpty() ? unflushedWriteCount : pendingWriteCount;
  }

  @Override
  public String getProcessIdentity() {
    return processIdentity;
  }

  @Override
  public String getOriginTerm() {
    return originTerm;
  }

  @Override
  public CompletableFuture<String> queryOriginTerm() {
    if (closed) {
      return CompletableFuture.failedFuture(new EOFException("the connection is closed"));
    }
    TermQuery query = new TermQuery(new RespHandshake(), new CompletableFuture<>());
    termQuery = query;
    RespHandshake.writeInfoRequest(output);
    sendBuffer(output);
    return query.result();
  }

  @Override
  public Optional<String> findAnsweringNode() {
    return Optional.ofNullable(answeringNode);
  }

  @Override
  public boolean isStalled() {
    return delivery.isStalled();
  }

  @Override
  public void close() {
    closed = true;
    output.clear();
    getContext().close();
  }

  @Override
  public void channelActive(ChannelHandlerContext activeContext) {
    RespHandshake.writeRequests(dialect, output);
    sendBuffer(output);
  }

  @Override
  public void receiveBytes(byte[] bytes, int length) throws IOException {
    try {
      for (int index = 0; index < length && !desynchronized; index++) {
        char next = (char) Byte.toUnsignedInt(bytes[index]);
        if (next == '\n') {
          acceptLine();
          line.setLength(0);
        } else if (line.length() == MAX_LINE_BYTES) {
          throw new IOException("reply line exceeds " + MAX_LINE_BYTES + " bytes");
        } else if (next != '\r') {
          line.append(next);
        }
      }
    } catch (IOException | RuntimeException e) {
      desynchronized = true;
      throw e;
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext failedContext, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn("Closing a write connection", cause);
    }
    // The TLS layer discards its remaining input.
    desynchronized |= cause instanceof DecoderException || cause instanceof SSLException;
    ready.completeExceptionally(
        ClientTls.isUntrusted(cause)
            ? new PermanentSetupException(cause.toString(), cause)
            : cause);
    close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext inactiveContext) {
    close();
    if (termQuery != null) {
      termQuery.result().completeExceptionally(new EOFException("connection closed during INFO"));
    }
    if (handshake == null) {
      reportDiscardedReplies();
      listener.onClosed();
    } else {
      ready.completeExceptionally(new EOFException("connection closed during the handshake"));
    }
  }

  /** Reports each transmitted write as uncovered if its reply may have arrived and gone unread. */
  private void reportDiscardedReplies() {
    if (desynchronized || !delivery.isDrained()) {
      while (pendingWriteCount > unflushedWriteCount) {
        reportOutcome(Outcome.UNCOVERED);
      }
    }
  }

  private void acceptLine() throws IOException {
    if (handshake != null) {
      if (handshake.acceptLine(line.toString()) && !ready.isDone()) {
        processIdentity = handshake.getProcessIdentity();
        originTerm = handshake.getOriginTerm();
        if (resolver == null) {
          finishHandshake(null, null);
        } else {
          resolver
              .resolveNode(handshake.getReplicationId())
              .whenCompleteAsync(this::finishHandshake, getContext().executor());
        }
      }
      return;
    }
    if (termQuery != null) {
      acceptTermLine(termQuery);
      return;
    }
    if (groupSize > 0 && unconfirmedOutcomes.size() == groupSize && acceptPrimaryCount()) {
      return;
    }
    boolean integer = line.length() > 1 && line.charAt(0) == ':';
    if (pendingWriteCount == 0 || !(integer || (line.length() > 1 && line.charAt(0) == '-'))) {
      throw new IOException(
          "unexpected reply '" + line + "' with " + pendingWriteCount + " writes pending");
    }
    if (confirmationRequest.length == 0) {
      reportOutcome(integer ? Outcome.ACKNOWLEDGED : classifyError());
    } else if (unconfirmedOutcomes.size() < groupSize) {
      unconfirmedOutcomes.add(integer ? Outcome.ACKNOWLEDGED : classifyError());
    } else {
      groupSize = 0;
      boolean confirmed =
          integer
              && primaryConfirmed
              && Long.parseLong(line, 1, line.length(), 10) >= dialect.minConfirmationCount();
      while (!unconfirmedOutcomes.isEmpty()) {
        Outcome outcome = unconfirmedOutcomes.remove();
        reportOutcome(outcome == Outcome.ACKNOWLEDGED && !confirmed ? Outcome.UNANSWERED : outcome);
      }
      flush();
    }
  }

  private void acceptTermLine(TermQuery query) throws IOException {
    if (query.parser().acceptLine(line.toString())) {
      if (!query.parser().getProcessIdentity().equals(processIdentity)) {
        throw new IOException("INFO has another run_id; expected " + processIdentity);
      }
      termQuery = null;
      query.result().complete(query.parser().getOriginTerm());
    }
  }

  /**
   * Returns whether the line is the header or the first element of a confirmation of two integers.
   */
  private boolean acceptPrimaryCount() {
    if (expectsPrimaryCount) {
      expectsPrimaryCount = false;
      primaryConfirmed = ":1".contentEquals(line);
      return true;
    }
    expectsPrimaryCount = "*2".contentEquals(line);
    return expectsPrimaryCount;
  }

  private void finishHandshake(@Nullable String node, @Nullable Throwable failure) {
    if (failure != null) {
      ready.completeExceptionally(failure);
    } else if (!ready.isDone()) {
      answeringNode = node;
      handshake = null;
      ready.complete(this);
    }
  }

  private Outcome classifyError() {
    int space = line.indexOf(" ");
    String code = line.substring(0, space < 0 ? line.length() : space);
    demoted |= code.equals("-READONLY");
    return REJECTION_CODES.contains(code) ? Outcome.REJECTED : Outcome.UNANSWERED;
  }

  /**
   * Closes a demoted node's connection after its last reply, so that the client finds the primary.
   */
  private void reportOutcome(Outcome outcome) {
    pendingWriteCount--;
    listener.onReply(outcome);
    if (demoted && pendingWriteCount == 0) {
      close();
    }
  }
}
