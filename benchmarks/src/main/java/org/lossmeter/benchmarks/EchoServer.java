package org.lossmeter.benchmarks;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import org.lossmeter.network.EventLoops;

/** The server of the bare echo pair: one event loop that returns every byte. Argument: port. */
public final class EchoServer extends ChannelInboundHandlerAdapter {
  static final String READY_LINE = "listening";

  public static void main(String[] args) throws InterruptedException {
    Channel listener =
        new ServerBootstrap()
            .group(EventLoops.createGroup(1, "echo"))
            .channel(EventLoops.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new EchoServer());
                  }
                })
            .bind(Workspace.HOST, Integer.parseInt(args[0]))
            .sync()
            .channel();
    System.out.println(READY_LINE);
    listener.closeFuture().sync();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    context.writeAndFlush(message, context.voidPromise());
  }
}
