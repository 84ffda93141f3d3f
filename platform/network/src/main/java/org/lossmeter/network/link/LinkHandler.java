package org.lossmeter.network.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.ChannelOutputShutdownEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.QueueBudget;
import org.lossmeter.network.channel.DirectSocket;

/**
 * Emulates both directions of a link at the head of the dialing side's pipeline. Confined to the
 * channel's event loop.
 *
 * <p>The peer's FIN or RST does not close the channel. It is queued behind the inbound bytes, so a
 * stall hides it as a partition would. A local {@code close} takes effect at once and drops the
 * held bytes of both directions: no reply is delivered after it.
 */
public final class LinkHandler extends ChannelDuplexHandler implements DirectSocket.Bypassable {
  private final String self;
  private final String peer;
  private final BiFunction<String, String, Impairment> impairments;
  private final ChannelHandlerContext ownContext;
  private final LinkQueue outbound;
  private final LinkQueue inbound;
  private @Nullable Runnable deferredConnect;
  private boolean inputEnded;

  /**
   * Adds the new handler to {@code channel}, which must not be connected yet. No rule applies
   * before {@link #refreshRules}.
   *
   * @param latencies returns the minimum delay of the bytes of a sender
   * @param impairments returns the current impairment from a sender to a receiver
   * @param hasPower whether the power lets bytes pass from a sender to a receiver
   */
  public LinkHandler(
      Channel channel,
      String self,
      String peer,
      Function<String, Duration> latencies,
      BiFunction<String, String, Impairment> impairments,
      BiPredicate<String, String> hasPower,
      QueueBudget budget) {
    this.self = self;
    this.peer = peer;
    this.impairments = impairments;
    channel.config().setAutoClose(false).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    ownContext = channel.pipeline().addFirst(this).context(this);
    BooleanSupplier outboundHasPower = () -> hasPower.test(self, peer);
    DirectSocket.setSendCondition(channel, outboundHasPower);
    outbound = new OutboundQueue(ownContext, latencies.apply(self), outboundHasPower, budget);
    inbound =
        new InboundQueue(
            ownContext, latencies.apply(peer), () -> hasPower.test(peer, self), budget);
    channel.closeFuture().addListener(closed -> discardQueues());
  }

  @Override
  public boolean isTransparent() {
    return outbound.isTransparent() && inbound.isTransparent();
  }

  /** Applies the current rules. */
  public void refreshRules() {
    SocketDrain.readQueuedBytes(ownContext.channel());
    outbound.setImpairment(impairments.apply(self, peer));
    // Released inbound bytes can cause a write, which must already obey the outbound rules.
    DirectSocket.recheckPipeline(ownContext.channel());
    inbound.setImpairment(impairments.apply(peer, self));
    DirectSocket.recheckPipeline(ownContext.channel());
    Runnable connect = deferredConnect;
    if (connect != null) {
      deferredConnect = null;
      connect.run();
    } else if (ownContext.channel().isActive()) {
      applyResetRules();
    }
  }

  /** Discards the bytes of {@code deadProcess} if a rule applies to them. */
  public void discardFrom(String deadProcess) {
    if (deferredConnect != null) {
      if (deadProcess.equals(self)) {
        ownContext.close();
      }
    } else if (deadProcess.equals(self)) {
      outbound.handleSenderDeath();
    } else if (deadProcess.equals(peer)) {
      inbound.handleSenderDeath();
    }
  }

  /** Delivers the inbound bytes whose delay has passed, without waiting for their timer. */
  void deliverDueInput() {
    inbound.deliverDueSegments();
  }

  /** Closes the channel once the close has crossed the link, behind the bytes written so far. */
  void endOutboundStream() {
    outbound.endStream();
  }

  @Override
  public void connect(
      ChannelHandlerContext context,
      SocketAddress remoteAddress,
      SocketAddress localAddress,
      ChannelPromise promise) {
    attemptConnect(remoteAddress, promise);
    if (deferredConnect != null) {
      int timeoutMillis = context.channel().config().getConnectTimeoutMillis();
      Future<?> timeout =
          context
              .executor()
              .schedule(
                  () ->
                      promise.tryFailure(
                          new ConnectException(
                              "Connect to " + peer + " timed out after " + timeoutMillis + " ms")),
                  timeoutMillis,
                  TimeUnit.MILLISECONDS);
      promise.addListener(completed -> timeout.cancel(false));
      context
          .channel()
          .closeFuture()
          .addListener(closed -> promise.tryFailure(new ClosedChannelException()));
    }
  }

  /** TCP's handshake needs both directions, so a rule on either one blocks it. */
  private void attemptConnect(SocketAddress remoteAddress, ChannelPromise promise) {
    if (promise.isDone()) {
      return;
    }
    if (countConnectionIf(Impairment::stalled)) {
      deferredConnect = () -> attemptConnect(remoteAddress, promise);
    } else if (countConnectionIf(Impairment::reset)) {
      promise.tryFailure(new ConnectException("Connection to " + peer + " refused"));
    } else {
      ownContext.connect(remoteAddress, promise);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.fireChannelActive();
    applyResetRules();
  }

  private void applyResetRules() {
    if (ownContext.channel().isOpen() && countConnectionIf(Impairment::reset)) {
      ownContext.channel().config().setOption(ChannelOption.SO_LINGER, 0);
      ownContext.close();
    }
  }

  /** Counts this connection as affected in each direction that meets {@code condition}, if any. */
  private boolean countConnectionIf(Predicate<Impairment> condition) {
    List<Impairment> matches =
        Stream.of(outbound.getImpairment(), inbound.getImpairment())
            .filter(condition)
            .distinct()
            .toList();
    matches.forEach(impairment -> impairment.addAffectedCount(1));
    return !matches.isEmpty();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (outbound.isTransparent() || !context.channel().isActive()) {
      context.write(message, promise);
    } else {
      outbound.addBytes((ByteBuf) message);
      promise.trySuccess();
    }
  }

  /** Netty removes a socket from epoll at the end of its input, and fails a later read request. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!inputEnded) {
      context.read();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (inbound.isTransparent()) {
      context.fireChannelRead(message);
    } else {
      inbound.addBytes((ByteBuf) message);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      inbound.endStream();
    } else if (!(event instanceof ChannelOutputShutdownEvent)) {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // After a socket error, reads return the remaining bytes and then end the inbound stream.
    if (!(cause instanceof IOException || cause instanceof UncheckedIOException)) {
      context.fireExceptionCaught(cause);
    }
  }

  private void discardQueues() {
    outbound.discardSegments();
    inbound.discardSegments();
  }
}
