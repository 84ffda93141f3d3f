package org.lossmeter.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.channel.DirectSocket;
import org.lossmeter.rpc.frame.FrameEncoder;

/**
 * The last handler of a framed connection with frequent small frames. After the handshake, complete
 * frames skip the pipeline whenever the {@link DirectSocket} allows it. Confined to the channel's
 * event loop.
 */
public abstract class FrameHandler extends SimpleChannelInboundHandler<ByteBuf>
    implements DirectSocket.Receiver {
  private final Channel channel;
  private @Nullable DirectSocket socket;

  protected FrameHandler(Channel channel) {
    this.channel = channel;
  }

  /** Returns a heap buffer, which needs no release, for a frame's content to be appended to. */
  public static ByteBuf allocateFrame(int expectedBytes) {
    return Unpooled.buffer(Integer.BYTES + expectedBytes).writerIndex(Integer.BYTES);
  }

  /** {@code frame} is valid only during the call. */
  protected abstract void handleFrame(ByteBuf frame);

  /** Follows the frames of each read. */
  protected void handleReadEnd() {}

  /** {@code frame} comes from {@link #allocateFrame}. It may be sent again, but not changed. */
  protected final void writeFrame(ByteBuf frame) {
    int length = frame.writerIndex();
    byte[] bytes = frame.setInt(0, length - Integer.BYTES).array();
    int sentLength = socket == null ? 0 : socket.trySend(bytes, length);
    if (sentLength == 0) {
      channel
          .writeAndFlush(Unpooled.wrappedBuffer(bytes, Integer.BYTES, length - Integer.BYTES))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    } else if (sentLength < length) {
      // The remainder must not get a second length prefix.
      channel
          .pipeline()
          .context(FrameEncoder.class)
          .writeAndFlush(Unpooled.wrappedBuffer(bytes, sentLength, length - sentLength))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    socket = DirectSocket.attachReceiver(channel, this);
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    handleFrame(frame);
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    handleReadEnd();
  }

  @Override
  public final void receiveDirectly(byte[] bytes, int length) {
    try {
      splitFrames(bytes, length);
    } catch (RuntimeException e) {
      exceptionCaught(channel.pipeline().context(this), e);
    }
  }

  /** Gets the failures of {@link #handleFrame} too. An override must close the channel. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  /** Leaves an incomplete frame, and so the check of its length, to the pipeline's decoder. */
  private void splitFrames(byte[] bytes, int length) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes).writerIndex(length);
    while (input.isReadable(Integer.BYTES)
        && input.getUnsignedInt(input.readerIndex()) <= input.readableBytes() - Integer.BYTES) {
      handleFrame(input.readSlice(input.readInt()));
    }
    if (input.isReadable()) {
      channel.pipeline().fireChannelRead(input.copy());
      channel.pipeline().fireChannelReadComplete();
      DirectSocket.recheckPipeline(channel);
    } else {
      handleReadEnd();
    }
  }
}
