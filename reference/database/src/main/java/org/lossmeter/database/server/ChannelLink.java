package org.lossmeter.database.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.protocol.Command;
import org.lossmeter.database.replication.PrimaryRole;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.Link;
import org.lossmeter.network.DirectHandler;
import org.lossmeter.network.Resp;
import org.lossmeter.process.ProcessContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Link} over TCP. Each message has a 4-byte length prefix. */
public final class ChannelLink extends DirectHandler implements Link {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChannelLink.class);
  private static final WriteBufferWaterMark SEND_BUFFER =
      new WriteBufferWaterMark(256 << 10, 1 << 20);

  private final ServerLoop loop;
  private final ByteWriter input = new ByteWriter();
  private final ByteWriter output = new ByteWriter();
  private final IoTask deliveryTask = this::deliverMessages;
  private final Listener listener;
  private @Nullable Channel channel;

  /** The request that turns a new client connection into a link; null once it is sent. */
  private byte @Nullable [] upgradeRequest;

  private boolean closed;

  private ChannelLink(ServerLoop loop, Function<Link, Listener> listenerFactory) {
    this.loop = loop;
    this.listener = listenerFactory.apply(this);
  }

  /** Opens a replica's link to {@code peer}. */
  public static Link connect(
      ProcessContext context, ServerLoop loop, String peer, Listener listener) {
    ChannelLink link = new ChannelLink(loop, self -> listener);
    link.upgradeRequest =
        Resp.encodeRequest(List.of(Command.REPLICATE.name(), context.getPlan().token()));
    ChannelFuture connected = context.getDialer().connect(peer, loop.getEventLoop(), link);
    link.channel = connected.channel();
    connected.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    return link;
  }

  /** Creates the handler of a connection that a replica opened. */
  static ChannelLink accept(ServerLoop loop, PrimaryRole primary) {
    return new ChannelLink(loop, primary::acceptReplica);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    super.handlerAdded(context);
    channel = context.channel();
    channel.config().setWriteBufferWaterMark(SEND_BUFFER);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (upgradeRequest != null) {
      sendBytes(upgradeRequest, upgradeRequest.length);
      upgradeRequest = null;
    }
    channelWritabilityChanged(context);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    // Netty fires this event from inside a write, where the listener must not be re-entered.
    loop.scheduleTask(
        0,
        () -> {
          if (isWritable()) {
            listener.onWritable();
          }
        });
  }

  @Override
  protected void receiveBytes(byte[] bytes, int length) {
    if (!closed) {
      input.writeBytes(bytes, 0, length);
      loop.runTask(deliveryTask);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing a replication link: {}", cause.toString());
    close();
  }

  @Override
  public boolean isOpen() {
    return !closed && (channel == null || channel.isOpen());
  }

  @Override
  public boolean isWritable() {
    return !closed && upgradeRequest == null && channel != null && channel.isWritable();
  }

  @Override
  public void sendMessage(ByteReader bytes) {
    if (!closed && channel != null) {
      output.clear();
      output.writeInt(bytes.getRemaining());
      output.writeBytes(bytes.getArray(), bytes.getOffset(), bytes.getRemaining());
      sendBytes(output.getArray(), output.getLength());
    }
  }

  @Override
  public void close() {
    closed = true;
    if (channel != null) {
      channel.close();
    }
  }

  /** Delivers the complete messages in {@link #input}, and keeps an incomplete last one. */
  private void deliverMessages() throws IOException {
    ByteReader unread = input.asReader();
    try {
      while (!closed && hasCompleteMessage(unread)) {
        listener.onMessage(unread.readSlice(unread.readInt()));
      }
      if (unread.getOffset() > 0) {
        input.clear();
        input.writeBytes(unread.getArray(), unread.getOffset(), unread.getRemaining());
      }
    } catch (MalformedDataException e) {
      LOGGER.warn("Closing a replication link: {}", e.getMessage());
      close();
    }
  }

  private static boolean hasCompleteMessage(ByteReader unread) {
    if (unread.getRemaining() < Integer.BYTES) {
      return false;
    }
    int length = unread.duplicate().readInt();
    if (length < 0 || length > Frames.MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "message length is " + length + "; expected 0 to " + Frames.MAX_FRAME_BYTES);
    }
    return length <= unread.getRemaining() - Integer.BYTES;
  }
}
