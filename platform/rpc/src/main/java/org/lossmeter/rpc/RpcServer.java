package org.lossmeter.rpc;

import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.channel.Acceptor;
import org.lossmeter.rpc.call.RequestHandler;
import org.lossmeter.rpc.call.RpcProtocol;

/**
 * Serves an interface to {@link RpcClient}s. For control messages only: arguments travel as JSON.
 */
public final class RpcServer implements AutoCloseable {
  private final Acceptor acceptor;

  private RpcServer(Acceptor acceptor) {
    this.acceptor = acceptor;
  }

  /**
   * Listens on {@code host:port}, with TLS unless {@code sslContext} is null.
   *
   * @param api a public interface whose methods have unique names and return CompletableFuture
   * @param implementation is called on the event loops of {@code group} and must not block
   */
  public static <T> RpcServer start(
      EventLoopGroup group,
      String host,
      int port,
      Handshake handshake,
      @Nullable SslContext sslContext,
      Class<T> api,
      T implementation)
      throws IOException {
    Map<String, Method> methods = RpcProtocol.indexMethods(api);
    return new RpcServer(
        new Acceptor(
            group,
            host,
            port,
            channel -> {
              if (sslContext != null) {
                channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
              }
              channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
              FrameServer.configure(channel.pipeline(), handshake, RpcProtocol.MAX_FRAME_BYTES);
              channel.pipeline().addLast(new RequestHandler(methods, implementation));
            }));
  }

  public int getPort() {
    return acceptor.getPort();
  }

  /** Closes the listener and its connections. */
  @Override
  public void close() {
    acceptor.close();
  }
}
