package org.lossmeter.network.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.lossmeter.network.QueueBudget;

/** The direction from the handlers of the dialing side to the socket. */
final class OutboundQueue extends LinkQueue {
  private static final int WRITABILITY_INDEX = 8;

  OutboundQueue(
      ChannelHandlerContext context,
      Duration latency,
      BooleanSupplier senderHasPower,
      QueueBudget budget) {
    super(context, latency, senderHasPower, budget);
  }

  @Override
  void deliverBytes(ByteBuf bytes) {
    context.write(bytes, context.voidPromise());
  }

  @Override
  void flushDeliveries() {
    context.flush();
  }

  @Override
  void deliverEnd() {
    context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(flushed -> context.close());
  }

  @Override
  void setBackpressure(boolean enabled) {
    ChannelOutboundBuffer buffer = context.channel().unsafe().outboundBuffer();
    if (buffer != null) {
      buffer.setUserDefinedWritability(WRITABILITY_INDEX, !enabled);
    }
  }
}
