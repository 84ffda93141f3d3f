package org.lossmeter.network.channel;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a channel and epoll, and uses the channel's socket without Netty's pipeline and
 * buffers while every handler would pass the bytes on unchanged. Queued output, socket errors and
 * the end of the stream are always left to Netty. Confined to the channel's event loop.
 */
public final class DirectSocket implements EpollIoHandle, IoRegistration {
  /** The result of {@link #tryReceive} if the remaining input needs a readiness event. */
  public static final int NEEDS_EVENT = -1;

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_RECEIVE_BYTES = 1 << 20;
  private static final AttributeKey<DirectSocket> ATTRIBUTE =
      AttributeKey.valueOf(DirectSocket.class, "socket");

  /** The last handler of the pipeline. */
  public interface Receiver {
    /** {@code bytes} is valid until the next receive of any socket on this event loop. */
    void receiveDirectly(byte[] bytes, int length);
  }

  /**
   * A handler that can be skipped. If it stops being transparent for another reason than a socket
   * event or a close, it must call {@link #recheckPipeline}.
   */
  public interface Bypassable {
    boolean isTransparent();
  }

  /** The buffers that all sockets of an event loop share, so that they stay in the CPU's cache. */
  public static final class Buffers {
    private final ByteBuffer nativeBytes = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final long address = Buffer.memoryAddress(nativeBytes);
    private final byte[] input = new byte[BUFFER_BYTES];
  }

  private final IoHandler epoll;
  private final IoHandle channelHandle;
  private final Channel channel;
  private final Socket socket;
  private final Buffers buffers;
  private IoRegistration registration;
  private IoOps requestedEvents = EpollIoOps.NONE;
  private @Nullable Receiver receiver;
  private @Nullable ChannelHandlerContext lastOpaqueHandler;
  private BooleanSupplier sendCondition = () -> true;
  private boolean bypassConfirmed;
  private boolean eventsSuspended;

  /** Registers {@code channelHandle}, which must be the unsafe of an epoll channel. */
  public DirectSocket(IoHandler epoll, EpollIoHandle channelHandle, Buffers buffers) {
    this.epoll = epoll;
    this.channelHandle = channelHandle;
    this.channel = ((Channel.Unsafe) channelHandle).voidPromise().channel();
    this.socket = (Socket) channelHandle.fd();
    this.buffers = buffers;
    this.registration = createRegistration();
    channel.attr(ATTRIBUTE).set(this);
    channelHandle.registered();
  }

  /** Replaces the receiver. Returns null if the event loop of {@code channel} has no bypass. */
  public static @Nullable DirectSocket attachReceiver(
      Channel channel, @Nullable Receiver receiver) {
    DirectSocket directSocket = channel.attr(ATTRIBUTE).get();
    if (directSocket != null) {
      directSocket.receiver = receiver;
      directSocket.bypassConfirmed = false;
    }
    return directSocket;
  }

  /** Has the handlers of {@code channel} checked again before the next byte skips them. */
  public static void recheckPipeline(Channel channel) {
    DirectSocket directSocket = channel.attr(ATTRIBUTE).get();
    if (directSocket != null) {
      directSocket.bypassConfirmed = false;
    }
  }

  /** Makes each send skip the pipeline of {@code channel} only while {@code condition} holds. */
  public static void setSendCondition(Channel channel, BooleanSupplier condition) {
    DirectSocket directSocket = channel.attr(ATTRIBUTE).get();
    if (directSocket != null) {
      directSocket.sendCondition = condition;
    }
  }

  /** Returns whether no output is queued and the pipeline can be skipped. */
  public boolean isBypassAllowed() {
    if (!bypassConfirmed) {
      bypassConfirmed = checkPipeline();
    }
    // After a close, the descriptor's number may belong to another connection.
    return bypassConfirmed && socket.isOpen();
  }

  /** Returns how many bytes the socket took. The caller writes the others to the pipeline. */
  public int trySend(byte[] bytes, int length) {
    int sentLength = 0;
    if (length <= BUFFER_BYTES && isBypassAllowed() && sendCondition.getAsBoolean()) {
      buffers.nativeBytes.put(0, bytes, 0, length);
      try {
        sentLength = socket.sendAddress(buffers.address, 0, length);
      } catch (IOException e) {
        // Nothing was sent. The pipeline's write fails too, and reports the error.
      }
    }
    bypassConfirmed &= sentLength == length;
    return sentLength;
  }

  /**
   * Passes the socket's queued input to the receiver, and returns its length or {@link
   * #NEEDS_EVENT}.
   */
  public int tryReceive() {
    int totalLength = 0;
    while (totalLength < MAX_RECEIVE_BYTES && isBypassAllowed() && receiver != null) {
      try {
        int length = socket.recvAddress(buffers.address, 0, BUFFER_BYTES);
        if (length < 0) {
          break;
        }
        if (length > 0) {
          buffers.nativeBytes.get(0, buffers.input, 0, length);
          receiver.receiveDirectly(buffers.input, length);
        }
        totalLength += length;
        if (length < BUFFER_BYTES) {
          return totalLength;
        }
      } catch (IOException e) {
        channel.pipeline().fireExceptionCaught(e);
        break;
      }
    }
    return NEEDS_EVENT;
  }

  /**
   * Removes the socket from epoll, whose callback otherwise runs for every packet. If this returns
   * true, the caller must poll with {@link #tryReceive} until it calls {@link #resumeEvents}.
   */
  public boolean trySuspendEvents() {
    if (!eventsSuspended && isBypassAllowed()) {
      // Netty adds a socket to epoll only at the first submit of a registration.
      registration.cancel();
      registration = createRegistration();
      eventsSuspended = true;
    }
    return eventsSuspended;
  }

  public void resumeEvents() {
    if (eventsSuspended && socket.isOpen()) {
      submit(requestedEvents);
    }
  }

  @Override
  public void handle(IoRegistration eventRegistration, IoEvent event) {
    boolean onlyInput = ((EpollIoEvent) event).ops().value() == EpollIoOps.EPOLLIN.value();
    if ((!onlyInput || tryReceive() == NEEDS_EVENT) && socket.isOpen()) {
      bypassConfirmed = false;
      channelHandle.handle(this, event);
      bypassConfirmed = false;
    }
  }

  /** Also ends a suspension, because Netty waits for {@code events}. */
  @Override
  public long submit(IoOps events) {
    requestedEvents = events;
    eventsSuspended = false;
    bypassConfirmed = false;
    return registration.submit(events);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Netty's.
  public <T> T attachment() {
    return registration.attachment();
  }

  @Override
  public boolean isValid() {
    return registration.isValid();
  }

  @Override
  public boolean cancel() {
    boolean cancelled = registration.cancel();
    if (cancelled) {
      receiver = null;
      bypassConfirmed = false;
      channel.attr(ATTRIBUTE).set(null);
      channelHandle.unregistered();
    }
    return cancelled;
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void close() {
    channel.unsafe().close(channel.unsafe().voidPromise());
  }

  private IoRegistration createRegistration() {
    try {
      return epoll.register(this);
    } catch (Exception e) {
      throw new ChannelException("cannot register " + channel + " with epoll", e);
    }
  }

  private boolean checkPipeline() {
    if (receiver == null || (lastOpaqueHandler != null && isOpaque(lastOpaqueHandler))) {
      return false;
    }
    ChannelOutboundBuffer sendQueue = channel.unsafe().outboundBuffer();
    if (sendQueue == null
        || sendQueue.totalPendingWriteBytes() > 0
        || !channel.isActive()
        || !channel.config().isAutoRead()) {
      return false;
    }
    for (Map.Entry<String, ChannelHandler> entry : channel.pipeline()) {
      ChannelHandlerContext context = channel.pipeline().context(entry.getValue());
      if (isOpaque(context)) {
        lastOpaqueHandler = context;
        return false;
      }
    }
    return true;
  }

  private boolean isOpaque(ChannelHandlerContext context) {
    Object handler = context.handler();
    return !context.isRemoved()
        && !handler.equals(receiver)
        && !(handler instanceof Bypassable bypassable && bypassable.isTransparent());
  }
}
