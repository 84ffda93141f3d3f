package org.lossmeter.adapters.builtin;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisMessage;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Failures;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.Resp;
import org.lossmeter.network.channel.Channels;

/**
 * A connection to a node for one command with a scalar reply at a time. Any failure closes it.
 * Confined to its event loop, except for {@link #close}.
 */
final class CommandChannel {
  private final String node;
  private final EventLoop loop;
  private final ChannelFuture connectResult;
  private CompletableFuture<byte[]> reply = new CompletableFuture<>();

  /** Starts to connect. */
  CommandChannel(Dialer dialer, String node, EventLoop loop) {
    this.node = node;
    this.loop = loop;
    connectResult =
        dialer.connect(
            node,
            loop,
            Channels.createInitializer(
                channel ->
                    channel
                        .pipeline()
                        .addLast(
                            new RedisDecoder(),
                            new RedisBulkStringAggregator(),
                            new ReplyHandler())));
  }

  /**
   * Returns the content of a bulk reply, and no bytes for another scalar. Fails with {@link
   * EOFException} if the connection ends, and with another {@link IOException} otherwise.
   */
  CompletableFuture<byte[]> sendCommand(List<String> arguments, Duration timeout) {
    reply = new CompletableFuture<>();
    Future<?> timer =
        loop.schedule(
            () ->
                failCommand(
                    new SocketTimeoutException(
                        node
                            + " did not answer "
                            + arguments.get(0)
                            + " within "
                            + Durations.format(timeout))),
            timeout.toNanos(),
            TimeUnit.NANOSECONDS);
    connectResult.addListener(connected -> writeRequest(arguments));
    return reply.whenComplete((content, failure) -> timer.cancel(false));
  }

  void close() {
    if (!loop.isShuttingDown()) {
      connectResult.channel().close();
    }
  }

  private void writeRequest(List<String> arguments) {
    Channel channel = connectResult.channel();
    if (!connectResult.isSuccess()) {
      Throwable cause = connectResult.cause();
      failCommand(
          new IOException(
              "cannot connect to " + node + ": " + Failures.describeFailure(cause), cause));
    } else if (channel.isActive()) {
      channel.writeAndFlush(
          Unpooled.wrappedBuffer(Resp.encodeRequest(arguments)), channel.voidPromise());
    } else {
      failCommand(createEndOfInput());
    }
  }

  private EOFException createEndOfInput() {
    return new EOFException("the connection to " + node + " is closed");
  }

  private void failCommand(Throwable failure) {
    reply.completeExceptionally(failure);
    close();
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<RedisMessage> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, RedisMessage message) {
      if (message instanceof ErrorRedisMessage error) {
        failCommand(new IOException(node + " answered with -" + error.content()));
      } else if (message instanceof FullBulkStringRedisMessage bulk) {
        reply.complete(ByteBufUtil.getBytes(bulk.content()));
      } else {
        reply.complete(new byte[0]);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failCommand(createEndOfInput());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failCommand(createEndOfInput().initCause(cause));
    }
  }
}
