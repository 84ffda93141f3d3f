package org.lossmeter.oracle.tap;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Answers one CONNECT request for a loopback port, then passes the channel to a {@link Tunnel}. */
final class ConnectHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Pattern LOOPBACK_TARGET =
      Pattern.compile(Pattern.quote(TapServer.HOST) + ":(\\d{1,5})");

  private final String tapId;
  private final TapServer server;

  ConnectHandler(String tapId, TapServer server) {
    this.tapId = tapId;
    this.server = server;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request)
      throws IOException {
    EpollSocketChannel client = (EpollSocketChannel) context.channel();
    Matcher target = LOOPBACK_TARGET.matcher(request.uri());
    String node = request.headers().get("X-Lossmeter-Node");
    if (!request.method().equals(HttpMethod.CONNECT) || !target.matches() || node == null) {
      writeStatus(client, "400 Bad Request").addListener(ChannelFutureListener.CLOSE);
      return;
    }
    TlsTermination.Contexts tls = server.loadTlsContexts();
    int port = Integer.parseInt(target.group(1));
    String worker = request.headers().get("X-Lossmeter-Worker", "unknown");
    ChannelFuture connection =
        new Bootstrap()
            .group(client.eventLoop())
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.AUTO_CLOSE, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(TapServer.HOST, port);
    connection.addListener(
        connected -> {
          if (!connected.isSuccess() || !client.isActive()) {
            connection.channel().close();
            writeStatus(client, "502 Bad Gateway").addListener(ChannelFutureListener.CLOSE);
            return;
          }
          // A failed write must not discard requests that are still in the receive buffer.
          client.config().setAllowHalfClosure(true).setAutoClose(false);
          ByteBuf response = formatStatus("200 OK");
          new Tunnel(client, (SocketChannel) connection.channel(), server)
              .startForwarding(node, tapId + ":" + worker, tls);
          client.pipeline().remove(this);
          client.pipeline().remove(HttpObjectAggregator.class);
          client.pipeline().remove(HttpRequestDecoder.class);
          client.writeAndFlush(response);
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private static ChannelFuture writeStatus(SocketChannel client, String status) {
    return client.writeAndFlush(formatStatus(status));
  }

  private static ByteBuf formatStatus(String status) {
    return Unpooled.copiedBuffer("HTTP/1.1 " + status + "\r\n\r\n", StandardCharsets.US_ASCII);
  }
}
