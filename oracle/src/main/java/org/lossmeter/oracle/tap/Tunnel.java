package org.lossmeter.oracle.tap;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/**
 * Copies bytes between a client and a database node, and decodes a copy. A reply is decoded only
 * once the kernel shows that it reached the client's socket. Both channels share one event loop.
 */
final class Tunnel {
  /** {@code endOffset} is the position in the client's TCP stream that follows the chunk. */
  private record ReplyChunk(ByteBuf bytes, long endOffset, long forwardedMillis) {}

  private final ConnectionRecorder recorder = new ConnectionRecorder();
  private final Deque<ReplyChunk> unconfirmedChunks = new ArrayDeque<>();
  private final EmbeddedChannel replyDecoder = new EmbeddedChannel();
  private final SocketChannel client;
  private final SocketChannel upstream;
  private final TapServer server;
  private final TcpCounters counters;
  private long requestByteCount;
  private long replyByteCount;
  private boolean encrypted;

  /** The stream offset of the first reply that the client's TCP refused with a reset. */
  private long refusedOffset = Long.MAX_VALUE;

  Tunnel(EpollSocketChannel client, SocketChannel upstream, TapServer server) {
    this.server = server;
    this.client = client;
    this.upstream = upstream;
    counters = new TcpCounters(client);
    requestByteCount = counters.readReceivedBytes();
  }

  /** Starts forwarding. The record is written when the client connection closes. */
  void startForwarding(String node, String worker, TlsTermination.@Nullable Contexts tls) {
    client.pipeline().addLast(new ByteCounter());
    if (tls != null) {
      client.pipeline().addLast(new TlsTermination(upstream, tls, this::startEncryption));
    }
    client.pipeline().addLast(new RequestForwarder());
    WireDecoder decoder =
        server.getProtocol().createDecoder(new ExchangeListener(recorder, server));
    decoder.createRequestHandlers().forEach(client.pipeline()::addLast);
    upstream.pipeline().addLast(new ReplyForwarder());
    decoder.createReplyHandlers().forEach(replyDecoder.pipeline()::addLast);
    client.closeFuture().addListener(closed -> finishRecord(node, worker));
  }

  /**
   * A FIN acknowledges every byte that the client's socket accepted. A reset acknowledges nothing
   * and discards unread bytes, so without a FIN every byte transmitted until then counts, up to
   * {@code refusedOffset}.
   */
  private void finishRecord(String node, String worker) {
    try (counters) {
      boolean receivedFin = counters.readReceivedBytes() == requestByteCount + 1;
      decodeReplies(counters.readAcknowledgedBytes());
      if (!receivedFin) {
        decodeReplies(Math.min(refusedOffset, counters.readTransmittedBytes()));
      }
    }
    // Deferred, so that no new socket reuses the descriptor while its events are still pending.
    upstream.eventLoop().execute(upstream::close);
    replyDecoder.close();
    List<WriteRange> ranges = recorder.finishRanges();
    if (!ranges.isEmpty()) {
      server.appendRecord(
          new ConnectionRecord(
              recorder.findServerAddress().orElse(node),
              worker,
              recorder.listAckPeriods(),
              ranges));
    }
  }

  /** The replies so far only negotiated TLS. */
  private void startEncryption() {
    encrypted = true;
    unconfirmedChunks.clear();
  }

  /**
   * Decodes the replies up to the stream offset {@code endOffset}. Part of a TLS record is
   * unreadable.
   */
  private void decodeReplies(long endOffset) {
    while (!unconfirmedChunks.isEmpty()) {
      ReplyChunk chunk = unconfirmedChunks.getFirst();
      long missingCount = Math.max(0, chunk.endOffset() - endOffset);
      long length = chunk.bytes().readableBytes() - missingCount;
      if (length <= 0 || (encrypted && missingCount > 0)) {
        return;
      }
      recorder.setReplyMillis(chunk.forwardedMillis());
      replyDecoder.pipeline().fireChannelRead(chunk.bytes().readRetainedSlice((int) length));
      if (!chunk.bytes().isReadable()) {
        unconfirmedChunks.removeFirst();
      }
    }
  }

  /** Counts the bytes of the client's TCP stream, outside TLS. */
  private final class ByteCounter extends ChannelDuplexHandler {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      requestByteCount += ((ByteBuf) message).readableBytes();
      context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      replyByteCount += ((ByteBuf) message).readableBytes();
      context.write(message, promise);
    }
  }

  private final class RequestForwarder extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;

      upstream.writeAndFlush(bytes.copy());
      if (client.isOpen() && !unconfirmedChunks.isEmpty()) {
        decodeReplies(counters.readAcknowledgedBytes());
      }
      context.fireChannelRead(message);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        if (recorder.hasUnansweredWrite()) {
          server.reportEarlyClose();
        }
        client.close();
      }
    }
  }

  private final class ReplyForwarder extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      // An unpooled heap copy needs no release.
      ByteBuf copy = Unpooled.copiedBuffer(bytes);
      long nowMillis = System.currentTimeMillis();
      long startOffset = replyByteCount;
      // The flush encrypts and counts the bytes.
      client.writeAndFlush(bytes.retain());
      // While the tap lags, a client's FIN waits behind its requests. Its TCP then answers the next
      // reply with a reset, which arrives within the write on loopback.
      if (client.isOpen() && counters.isResetBeyond(requestByteCount)) {
        refusedOffset = Math.min(refusedOffset, startOffset);
      }
      unconfirmedChunks.add(new ReplyChunk(copy, replyByteCount, nowMillis));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      client.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(write -> client.shutdownOutput());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
