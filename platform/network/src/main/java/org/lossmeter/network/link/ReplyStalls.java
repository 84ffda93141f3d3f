package org.lossmeter.network.link;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.lossmeter.network.ReplyDelivery;
import org.lossmeter.network.channel.DirectSocket;

/**
 * Makes a chosen share of a worker's writes time out, by dropping all replies on a connection from
 * a random moment on. Thread-safe.
 *
 * <p>A client keeps sending for one timeout before it closes a silent connection. With
 * exponentially distributed healthy periods of mean {@code timeout * (1 - share) / share}, that
 * share of the time, and so of the writes, goes unanswered.
 */
public final class ReplyStalls {
  private final double meanHealthyNanos;
  private final SplittableRandom random;

  /** Requires {@code 0 < share <= 1}. */
  public ReplyStalls(double share, Duration timeout, SplittableRandom random) {
    this.meanHealthyNanos = timeout.toNanos() * (1 - share) / share;
    this.random = random;
  }

  /**
   * Schedules the stall of {@code channel}, counting from the first reply after its handshake. An
   * earlier stall would time out no write, and delay the set-up by the connect timeout.
   */
  public void scheduleStall(Channel channel, ReplyDelivery delivery) {
    channel.pipeline().addFirst(new ReplyDiscarder(delivery));
  }

  synchronized long drawHealthyNanos() {
    return (long) (meanHealthyNanos * random.nextExponential());
  }

  private final class ReplyDiscarder extends ChannelInboundHandlerAdapter
      implements DirectSocket.Bypassable {
    private final ReplyDelivery delivery;
    private boolean scheduled;

    ReplyDiscarder(ReplyDelivery delivery) {
      this.delivery = delivery;
    }

    @Override
    public boolean isTransparent() {
      return scheduled && !delivery.isStalled();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (!scheduled && !delivery.isInHandshake()) {
        scheduled = true;
        startTimer(context.channel());
      }
      if (delivery.isStalled()) {
        ReferenceCountUtil.release(message);
      } else {
        context.fireChannelRead(message);
      }
    }

    private void startTimer(Channel channel) {
      Runnable startStall =
          () -> {
            SocketDrain.readQueuedBytes(channel);
            delivery.markStalled();
            DirectSocket.recheckPipeline(channel);
          };
      Future<?> timer =
          channel.eventLoop().schedule(startStall, drawHealthyNanos(), TimeUnit.NANOSECONDS);
      channel.closeFuture().addListener(closed -> timer.cancel(false));
    }
  }
}
