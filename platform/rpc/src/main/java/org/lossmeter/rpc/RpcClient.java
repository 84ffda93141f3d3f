package org.lossmeter.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.channel.Channels;
import org.lossmeter.rpc.call.RpcConnection;
import org.lossmeter.rpc.call.RpcProtocol;

/**
 * Calls an {@link RpcServer} through a proxy of its interface. Thread-safe.
 *
 * <p>A call connects if there is no connection, and is sent at most once. Its future completes on
 * an event loop; it fails with {@link RpcException} if the server failed the call, and with {@link
 * IOException} if the connection failed. Callers set their own timeouts.
 */
public final class RpcClient<T> implements AutoCloseable {
  /** Without this limit, TCP's retransmission backoff outlasts a partition by up to two minutes. */
  private static final int RETRANSMISSION_TIMEOUT_MILLIS = 10_000;

  private final String peer;
  private final Handshake handshake;
  private final EventLoop loop;
  private final Function<ChannelHandler, ChannelFuture> connector;
  private final Class<T> api;
  private final T proxy;
  private @Nullable RpcConnection connection;
  private @Nullable Channel channel;
  private boolean closed;

  private RpcClient(
      Class<T> api,
      String peer,
      Handshake handshake,
      EventLoop loop,
      Function<ChannelHandler, ChannelFuture> connector) {
    this.peer = peer;
    this.handshake = handshake;
    this.loop = loop;
    this.connector = connector;
    this.api = api;
    this.proxy = createProxy(null);
  }

  /** Creates a client of the process named {@code peer}. Link rules apply. */
  public static <T> RpcClient<T> create(
      Class<T> api, Dialer dialer, String peer, EventLoopGroup group) {
    EventLoop loop = group.next();
    return new RpcClient<>(
        api,
        peer,
        Handshake.of(dialer.getPlan()),
        loop,
        handler -> dialer.connect(peer, loop, handler));
  }

  /**
   * Creates a client of {@code endpoint}, with TLS unless {@code sslContext} is null. No link rule
   * applies.
   */
  public static <T> RpcClient<T> create(
      Class<T> api,
      Endpoint endpoint,
      @Nullable SslContext sslContext,
      Handshake handshake,
      EventLoopGroup group) {
    EventLoop loop = group.next();
    return new RpcClient<>(
        api,
        endpoint.toString(),
        handshake,
        loop,
        handler ->
            Channels.connect(
                endpoint,
                loop,
                channel -> {
                  channel
                      .config()
                      .setOption(
                          EpollChannelOption.TCP_USER_TIMEOUT, RETRANSMISSION_TIMEOUT_MILLIS);
                  if (sslContext != null) {
                    channel
                        .pipeline()
                        .addLast(
                            sslContext.newHandler(
                                channel.alloc(), endpoint.host(), endpoint.port()));
                  }
                  channel.pipeline().addLast(handler);
                }));
  }

  public T getProxy() {
    return proxy;
  }

  /**
   * Returns a proxy whose calls the server starts within {@code expiry} or never, even if it is
   * paused or the network holds the request. An expired call fails with a {@link
   * java.util.concurrent.TimeoutException} once the server has dropped it.
   */
  public T getProxy(Duration expiry) {
    return createProxy(expiry);
  }

  private T createProxy(@Nullable Duration expiry) {
    return api.cast(
        Proxy.newProxyInstance(
            api.getClassLoader(),
            new Class<?>[] {api},
            (target, method, arguments) -> invokeMethod(target, method, arguments, expiry)));
  }

  private Object invokeMethod(
      Object target, Method method, Object @Nullable [] arguments, @Nullable Duration expiry)
      throws Throwable {
    if (method.getDeclaringClass() == Object.class) {
      return method.getName().equals("equals")
          ? target == Objects.requireNonNull(arguments)[0]
          : method.invoke(this);
    }
    if (method.isDefault()) {
      return InvocationHandler.invokeDefault(target, method, arguments);
    }
    CompletableFuture<@Nullable Object> result = new CompletableFuture<>();
    // Serialized here, so the caller may reuse a mutable argument as soon as the call returns.
    byte[] encodedArguments = Json.toBytes(arguments == null ? List.of() : arguments);
    JsonNode argumentTree =
        Json.getMapper()
            .getNodeFactory()
            .rawValueNode(new RawValue(new String(encodedArguments, UTF_8)));
    Long expiryNanos = expiry == null ? null : System.nanoTime() + expiry.toNanos();
    try {
      loop.execute(
          () -> startCall(new RpcConnection.Call(method, argumentTree, expiryNanos, result)));
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(
          new IOException("RPC to " + peer + " failed: the event loop is shut down", e));
    }
    return result;
  }

  private void startCall(RpcConnection.Call call) {
    if (closed) {
      call.result()
          .completeExceptionally(
              new IOException("RPC to " + peer + " failed: the client is closed"));
    } else if (connection == null || connection.hasFailed()) {
      connection = new RpcConnection(peer, loop);
      connection.startCall(call);
      openChannel(connection);
    } else {
      connection.startCall(call);
    }
  }

  private void openChannel(RpcConnection newConnection) {
    channel =
        connector
            .apply(
                Channels.createInitializer(
                    newChannel -> {
                      FrameClient.configure(
                          newChannel.pipeline(), handshake, RpcProtocol.MAX_FRAME_BYTES);
                      newChannel.pipeline().addLast(newConnection);
                    }))
            .addListener(
                connected -> {
                  if (!connected.isSuccess()) {
                    newConnection.failCalls(connected.cause());
                  }
                })
            .channel();
  }

  /** Closes the connection without waiting. Pending and later calls fail. */
  @Override
  public void close() {
    if (!loop.isShuttingDown()) {
      loop.execute(
          () -> {
            closed = true;
            if (channel != null) {
              channel.close();
            }
          });
    }
  }
}
