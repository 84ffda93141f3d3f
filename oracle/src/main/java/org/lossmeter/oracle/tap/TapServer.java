package org.lossmeter.oracle.tap;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.OracleJson;

/** An HTTP CONNECT proxy on loopback that appends each closed connection's record to a file. */
public final class TapServer implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private final Map<Integer, Long> lastSequences = new ConcurrentHashMap<>();
  private final Writer output;
  private final EventLoopGroup eventLoops;
  private final int port;
  private final AtomicReference<@Nullable Runnable> earlyCloseListener = new AtomicReference<>();
  private final WireProtocol protocol;
  private @Nullable Path certificateFile;
  private TlsTermination.@Nullable Contexts tlsContexts;

  /** Starts a tap for RESP. */
  public TapServer(int requestedPort, int threadCount, Path outputFile) throws IOException {
    this(WireProtocol.RESP, requestedPort, threadCount, outputFile);
  }

  /** Binds {@code requestedPort}, or a free port for 0. {@code outputFile} must not exist. */
  public TapServer(WireProtocol protocol, int requestedPort, int threadCount, Path outputFile)
      throws IOException {
    this.protocol = protocol;
    output = Files.newBufferedWriter(outputFile, StandardOpenOption.CREATE_NEW);
    eventLoops = new MultiThreadIoEventLoopGroup(threadCount, EpollIoHandler.newFactory());
    String tapId = UUID.randomUUID().toString();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpRequestDecoder(),
                            new HttpObjectAggregator(0),
                            new ConnectHandler(tapId, TapServer.this));
                  }
                })
            .bind(HOST, requestedPort)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      Files.delete(outputFile);
      throw new IOException("Cannot bind " + HOST + ":" + requestedPort, binding.cause());
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /** Returns the value for the {@code load.tap} setting. */
  public String getAddress() {
    return HOST + ":" + port;
  }

  /** Returns each client's last sequence number that the tap has read. */
  public Map<Integer, Long> copyLastSequences() {
    return new HashMap<>(lastSequences);
  }

  /** Waits until every event loop has polled its sockets, and so read the requests sent so far. */
  public void awaitPendingReads() {
    for (EventExecutor loop : eventLoops) {
      CompletableFuture<Void> completion = new CompletableFuture<>();
      loop.execute(() -> completeAfterPolls(loop, 2, completion));
      completion.orTimeout(1, TimeUnit.MINUTES).join();
    }
  }

  /**
   * A task that the loop itself schedules runs only after the loop's next poll. It must be due at
   * once: Netty skips the poll for a task that becomes due just before it would block.
   */
  private static void completeAfterPolls(
      EventExecutor loop, int pollCount, CompletableFuture<Void> completion) {
    if (pollCount == 0) {
      completion.complete(null);
    } else {
      loop.schedule(
          () -> completeAfterPolls(loop, pollCount - 1, completion), 0, TimeUnit.MICROSECONDS);
    }
  }

  /**
   * Makes the tap terminate TLS with a trial's database.pem. It refuses clients until that file
   * exists.
   */
  public synchronized void setCertificateFile(Path file) {
    certificateFile = file;
  }

  synchronized TlsTermination.@Nullable Contexts loadTlsContexts() throws IOException {
    if (tlsContexts == null && certificateFile != null) {
      tlsContexts = TlsTermination.Contexts.readFile(certificateFile);
    }
    return tlsContexts;
  }

  WireProtocol getProtocol() {
    return protocol;
  }

  /** Runs {@code listener} once, on an event loop, when a client next closes before a reply. */
  public void setEarlyCloseListener(Runnable listener) {
    earlyCloseListener.set(listener);
  }

  void reportEarlyClose() {
    Runnable listener = earlyCloseListener.getAndSet(null);
    if (listener != null) {
      listener.run();
    }
  }

  void updateLastSequence(int clientId, long sequence) {
    lastSequences.put(clientId, sequence);
  }

  synchronized void appendRecord(ConnectionRecord connection) {
    try {
      output.write(OracleJson.MAPPER.writeValueAsString(connection) + "\n");
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Closes and records the remaining connections. Idempotent. */
  @Override
  public void close() throws IOException {
    eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).awaitUninterruptibly();
    output.close();
  }
}
