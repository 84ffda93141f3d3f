package org.lossmeter.network.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.lossmeter.network.QueueBudget;

/** The direction from the socket to the handlers of the dialing side. */
final class InboundQueue extends LinkQueue {
  InboundQueue(
      ChannelHandlerContext context,
      Duration latency,
      BooleanSupplier senderHasPower,
      QueueBudget budget) {
    super(context, latency, senderHasPower, budget);
  }

  @Override
  void deliverBytes(ByteBuf bytes) {
    context.fireChannelRead(bytes);
  }

  @Override
  void flushDeliveries() {
    context.fireChannelReadComplete();
  }

  @Override
  void deliverEnd() {
    context.close();
  }

  @Override
  void setBackpressure(boolean enabled) {
    ReadSuspension.LINK_FULL.setActive(context.channel(), enabled);
  }
}
