package org.lossmeter.oracle.tap;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/**
 * Copies bytes between a client and a database node, and decodes a copy. A reply is decoded only
 * once the kernel shows that it reached the client's socket. Both channels share one event loop.
 */
final class Tunnel {
  private record ReplyChunk(ByteBuf bytes, long forwardedMillis) {}

  private final ConnectionRecorder recorder = new ConnectionRecorder();
  private final Deque<ReplyChunk> unconfirmedChunks = new ArrayDeque<>();
  private final EmbeddedChannel replyDecoder = new EmbeddedChannel();
  private final SocketChannel client;
  private final SocketChannel upstream;
  private final TapServer server;
  private final TcpCounters counters;
  private long requestByteCount;
  private long deliveredByteCount;

  /** {@code responseLength} is the length of the CONNECT response, which precedes all replies. */
  Tunnel(EpollSocketChannel client, SocketChannel upstream, TapServer server, int responseLength) {
    this.server = server;
    this.client = client;
    this.upstream = upstream;
    counters = new TcpCounters(client);
    requestByteCount = counters.readReceivedBytes();
    deliveredByteCount = responseLength;
  }

  /** Starts forwarding. The record is written when the client connection closes. */
  void startForwarding(String node, String worker) {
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
   * and discards unread bytes, so without a FIN every byte transmitted until then counts.
   */
  private void finishRecord(String node, String worker) {
    try (counters) {
      boolean receivedFin = counters.readReceivedBytes() == requestByteCount + 1;
      decodeReplies(
          receivedFin ? counters.readAcknowledgedBytes() : counters.readTransmittedBytes());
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

  /** Decodes the bytes for the client up to the stream offset {@code endOffset}. */
  private void decodeReplies(long endOffset) {
    while (deliveredByteCount < endOffset && !unconfirmedChunks.isEmpty()) {
      ReplyChunk chunk = unconfirmedChunks.getFirst();
      int length = (int) Math.min(chunk.bytes().readableBytes(), endOffset - deliveredByteCount);
      deliveredByteCount += length;
      recorder.setReplyMillis(chunk.forwardedMillis());
      replyDecoder.pipeline().fireChannelRead(chunk.bytes().readRetainedSlice(length));
      if (!chunk.bytes().isReadable()) {
        unconfirmedChunks.removeFirst();
      }
    }
  }

  private final class RequestForwarder extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      requestByteCount += bytes.readableBytes();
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
      unconfirmedChunks.add(
          new ReplyChunk(Unpooled.copiedBuffer(bytes), System.currentTimeMillis()));
      client.writeAndFlush(bytes.retain());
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
