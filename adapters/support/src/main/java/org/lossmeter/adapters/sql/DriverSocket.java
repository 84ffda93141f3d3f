package org.lossmeter.adapters.sql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.ReplyDelivery;

/**
 * Implements a JDBC driver's socket on a dialed channel, so that its traffic gets the link
 * emulation, the tap and the drain before the close. Thread-safe.
 */
final class DriverSocket extends SocketImpl {
  private final BiFunction<ChannelHandler, ReplyDelivery, ChannelFuture> dialer;
  private final ReplyDelivery delivery = new ReplyDelivery();
  private final ReplyStream replies = new ReplyStream();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Map<Integer, Object> options = new ConcurrentHashMap<>();
  private volatile @Nullable Channel channel;
  private volatile Runnable inputListener = () -> {};

  /**
   * The bytes of the driver's latest write. Confined to the driver's thread, as is the next field.
   */
  private byte[] lastRequest = new byte[0];

  /** What was sent in the driver's stead, and what it has not yet written itself. */
  private ByteBuffer sentRequest = ByteBuffer.allocate(0);

  DriverSocket(BiFunction<ChannelHandler, ReplyDelivery, ChannelFuture> dialer) {
    this.dialer = dialer;
    delivery.setInHandshake(true);
  }

  /** Tells the transport that each further reply is that of a write. */
  void endHandshake() {
    delivery.setInHandshake(false);
  }

  /**
   * Returns an unconnected socket. It connects through the dialer, whatever address it is given.
   */
  Socket createSocket() throws SocketException {
    return new Socket(this) {};
  }

  boolean isDialed() {
    return channel != null;
  }

  boolean isStalled() {
    return delivery.isStalled();
  }

  /** Returns whether the driver's latest write consisted of {@code request}. */
  boolean wasLastRequest(byte[] request) {
    return Arrays.equals(lastRequest, request);
  }

  /** Discards the driver's next bytes, which must be the {@code request} that was already sent. */
  void skipRequest(byte[] request) {
    sentRequest = ByteBuffer.wrap(request);
  }

  /** Sends {@code bytes}, unless the channel has closed. The caller must not change them. */
  void sendBytes(byte[] bytes) {
    Channel connected = Objects.requireNonNull(channel);
    if (connected.isOpen()) {
      connected.writeAndFlush(Unpooled.wrappedBuffer(bytes));
    }
  }

  /** {@code listener} runs on the event loop after each input, and at its end. */
  void setInputListener(Runnable listener) {
    inputListener = listener;
  }

  boolean hasInputEnded() {
    return ended.isDone();
  }

  /** See {@link ReplyStream#skipIf}. */
  boolean skipInputIf(Predicate<ByteBuf> condition) {
    return replies.skipIf(condition);
  }

  /** Runs {@code task} on the event loop. Returns false if that has shut down. */
  boolean runOnLoop(Runnable task) {
    try {
      Objects.requireNonNull(channel).eventLoop().execute(task);
      return true;
    } catch (RejectedExecutionException shutDown) {
      return false;
    }
  }

  /** Starts to close the channel. The driver can still read every byte that had arrived. */
  @Override
  public synchronized void close() {
    Channel dialed = channel;
    if (dialed == null) {
      endInput();
    } else if (dialed.isOpen()) {
      dialed.close();
    }
  }

  /** Closes the channel, waits for that, and returns whether the driver has read all its input. */
  boolean closeAndCheckInput() {
    close();
    ended.join();
    return delivery.isDrained() && replies.available() == 0;
  }

  @Override
  protected void connect(SocketAddress remote, int timeoutMillis) throws IOException {
    address = ((InetSocketAddress) remote).getAddress();
    port = ((InetSocketAddress) remote).getPort();
    // The dialer has its own connect timeout.
    ChannelFuture connected = dialChannel().awaitUninterruptibly();
    if (!connected.isSuccess()) {
      endInput();
      throw new IOException(connected.cause().getMessage(), connected.cause());
    }
  }

  @Override
  protected void connect(String host, int remotePort) throws IOException {
    connect(new InetSocketAddress(host, remotePort), 0);
  }

  @Override
  protected void connect(InetAddress host, int remotePort) throws IOException {
    connect(new InetSocketAddress(host, remotePort), 0);
  }

  private synchronized ChannelFuture dialChannel() throws SocketException {
    if (ended.isDone()) {
      throw new SocketException("the socket was closed before it connected");
    }
    ChannelFuture connected = dialer.apply(new ReplyHandler(), delivery);
    channel = connected.channel();
    return connected;
  }

  private void endInput() {
    replies.endStream();
    ended.complete(null);
    inputListener.run();
  }

  @Override
  protected InputStream getInputStream() {
    return replies;
  }

  /** A write never fails, so that the driver goes on to read a reply that preceded a reset. */
  @Override
  protected OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        lastRequest = Arrays.copyOfRange(bytes, offset, offset + length);
        if (!sentRequest.hasRemaining()) {
          sendBytes(lastRequest);
          return;
        }
        for (byte value : lastRequest) {
          if (!sentRequest.hasRemaining() || sentRequest.get() != value) {
            throw new IllegalStateException(
                "the driver's request differs from the one that was sent");
          }
        }
      }
    };
  }

  @Override
  protected int available() {
    return replies.available();
  }

  /** Only the read timeout has an effect. The dialer sets the options of the real socket. */
  @Override
  public void setOption(int option, Object value) {
    options.put(option, value);
    if (option == SO_TIMEOUT) {
      replies.setTimeout((Integer) value);
    }
  }

  @Override
  public Object getOption(int option) {
    return options.getOrDefault(option, false);
  }

  @Override
  protected void shutdownInput() {
    // TLS calls this at the end of the stream. The inherited exception would become a TLS error.
  }

  @Override
  protected void create(boolean stream) {
    // The connect creates the channel.
  }

  @Override
  protected void bind(InetAddress host, int localPort) throws SocketException {
    throw new SocketException("a driver socket does not support bind");
  }

  @Override
  protected void listen(int backlog) throws SocketException {
    throw new SocketException("a driver socket does not support listen");
  }

  @Override
  protected void accept(SocketImpl socket) throws SocketException {
    throw new SocketException("a driver socket does not support accept");
  }

  @Override
  protected void sendUrgentData(int data) throws SocketException {
    throw new SocketException("a driver socket does not support urgent data");
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      replies.appendBytes(bytes);
      inputListener.run();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
      endInput();
    }
  }
}
