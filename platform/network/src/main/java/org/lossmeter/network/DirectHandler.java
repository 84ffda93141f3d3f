package org.lossmeter.network;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.channel.DirectSocket;

/**
 * The last handler of a connection that carries many small messages. A subclass exchanges arrays,
 * which skip the pipeline whenever the {@link DirectSocket} allows it. Confined to the channel's
 * event loop.
 */
public abstract class DirectHandler extends ChannelInboundHandlerAdapter
    implements DirectSocket.Receiver {
  private @Nullable ChannelHandlerContext context;
  private @Nullable DirectSocket socket;

  @Override
  public void handlerAdded(ChannelHandlerContext addedContext) {
    context = addedContext;
    socket = DirectSocket.attachReceiver(addedContext.channel(), this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext removedContext) {
    DirectSocket.attachReceiver(removedContext.channel(), null);
  }

  @Override
  public final void channelRead(ChannelHandlerContext readContext, Object message)
      throws IOException {
    ByteBuf input = (ByteBuf) message;
    byte[] bytes = ByteBufUtil.getBytes(input);
    input.release();
    receiveBytes(bytes, bytes.length);
  }

  @Override
  public final void receiveDirectly(byte[] bytes, int length) {
    try {
      receiveBytes(bytes, length);
    } catch (IOException | RuntimeException e) {
      exceptionCaught(getContext(), e);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext failedContext, Throwable cause) {
    failedContext.close();
  }

  /**
   * {@code bytes} is valid until the next receive on this event loop. A failure goes to {@link
   * #exceptionCaught}.
   */
  protected abstract void receiveBytes(byte[] bytes, int length) throws IOException;

  protected final ChannelHandlerContext getContext() {
    return requireNonNull(context);
  }

  protected final boolean isChannelWritable() {
    return (socket != null && socket.isBypassAllowed()) || getContext().channel().isWritable();
  }

  /** Sends the content of {@code buffer} and clears it. */
  protected final void sendBuffer(SendBuffer buffer) {
    byte[] bytes = buffer.getArray();
    int length = buffer.getLength();
    if (length > 0) {
      buffer.clear();
      sendBytes(bytes, length);
    }
  }

  /** Sends a copy of the first {@code length} bytes. A subclass must write in no other way. */
  protected final void sendBytes(byte[] bytes, int length) {
    int sentLength = socket == null ? 0 : socket.trySend(bytes, length);
    if (sentLength < length) {
      ByteBuf remainder = getContext().alloc().ioBuffer(length - sentLength);
      remainder.writeBytes(bytes, sentLength, length - sentLength);
      getContext().writeAndFlush(remainder, getContext().voidPromise());
    }
  }

  /** See {@link DirectSocket#tryReceive}. */
  protected final int tryReceive() {
    return socket == null ? DirectSocket.NEEDS_EVENT : socket.tryReceive();
  }

  /** See {@link DirectSocket#trySuspendEvents}. */
  protected final boolean trySuspendEvents() {
    return socket != null && socket.trySuspendEvents();
  }

  protected final void resumeEvents() {
    if (socket != null) {
      socket.resumeEvents();
    }
  }
}
