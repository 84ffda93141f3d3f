package org.lossmeter.benchmarks;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.simple.RandomSource;
import org.lossmeter.network.EventLoops;

/**
 * The client of the bare echo pair: an open loop that flushes each connection once per tick. It
 * exits with code 0 when every byte has come back. Arguments: port, connections, Zipf exponent (0
 * for round robin), requests per second, seconds, milliseconds per tick.
 */
@ChannelHandler.Sharable
public final class EchoClient extends ChannelInboundHandlerAdapter {
  static final String READY_LINE = "sending";
  private static final byte[] REQUEST = new byte[50];
  private static final long NANOS_PER_SECOND = 1_000_000_000L;

  private final List<Channel> channels = new ArrayList<>();
  private final Set<Channel> unflushed = new LinkedHashSet<>();
  private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
  private final IntSupplier connectionSampler;
  private final long rate;
  private final long requestCount;
  private long sentCount;
  private long receivedBytes;

  private EchoClient(int connectionCount, double skew, long rate, long seconds) {
    DiscreteSampler zipf =
        RejectionInversionZipfSampler.of(
            RandomSource.XO_RO_SHI_RO_128_PP.create(), connectionCount, skew);
    this.connectionSampler =
        skew == 0 ? () -> (int) (sentCount % connectionCount) : () -> zipf.sample() - 1;
    this.rate = rate;
    this.requestCount = rate * seconds;
  }

  public static void main(String[] args) throws Exception {
    int connectionCount = Integer.parseInt(args[1]);
    long seconds = Long.parseLong(args[4]);
    EchoClient client =
        new EchoClient(
            connectionCount, Double.parseDouble(args[2]), Long.parseLong(args[3]), seconds);
    EventLoopGroup group = EventLoops.createGroup(1, "echo");
    Bootstrap bootstrap =
        new Bootstrap().group(group).channel(EventLoops.getSocketChannelClass()).handler(client);
    for (int index = 0; index < connectionCount; index++) {
      client.channels.add(
          bootstrap.connect(Workspace.HOST, Integer.parseInt(args[0])).sync().channel());
    }
    System.out.println(READY_LINE);
    long startNanos = System.nanoTime();
    group.scheduleAtFixedRate(
        () -> client.sendDueRequests(System.nanoTime() - startNanos),
        0,
        Long.parseLong(args[5]),
        TimeUnit.MILLISECONDS);
    // A pair that cannot hold the rate times out here, which fails the measurement.
    System.exit(
        client.finished.completeOnTimeout(false, seconds + 1, TimeUnit.SECONDS).get() ? 0 : 1);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf reply = (ByteBuf) message;
    receivedBytes += reply.readableBytes();
    reply.release();
    if (receivedBytes == requestCount * REQUEST.length) {
      finished.complete(true);
    }
  }

  private void sendDueRequests(long elapsedNanos) {
    long dueCount = Math.min(requestCount, elapsedNanos * rate / NANOS_PER_SECOND);
    for (; sentCount < dueCount; sentCount++) {
      Channel channel = channels.get(connectionSampler.getAsInt());
      channel.write(
          channel.alloc().ioBuffer(REQUEST.length).writeBytes(REQUEST), channel.voidPromise());
      unflushed.add(channel);
    }
    unflushed.forEach(Channel::flush);
    unflushed.clear();
  }
}
