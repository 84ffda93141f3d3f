package org.lossmeter.network;

import static org.awaitility.Awaitility.await;
import static org.lossmeter.network.TestSockets.HOST;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ListenersTest {
  private static final int CLIENT_COUNT = 100;

  private final EventLoopGroup group = EventLoops.createPacedGroup("paced", () -> true);
  private final List<Socket> clients = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    EventLoops.shutDownGroup(group);
    for (Socket client : clients) {
      client.close();
    }
  }

  /**
   * With its next timer an hour away, the loop polls its sockets only for a task or an earlier
   * timer.
   */
  @Test
  void pacedLoopAcceptsEveryWaitingConnectionInOnePoll() throws IOException {
    Future<?> timer = group.schedule(() -> {}, 1, TimeUnit.HOURS);
    AtomicInteger acceptedCount = new AtomicInteger();
    Channel listener =
        Listeners.bind(
            group,
            HOST,
            0,
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                acceptedCount.incrementAndGet();
              }
            });
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(new Socket(InetAddress.getLoopbackAddress(), Listeners.getPort(listener)));
    }

    // A poll separates the creation of a timer on the loop from its expiry.
    group
        .submit(() -> group.schedule(() -> {}, 1, TimeUnit.MILLISECONDS))
        .syncUninterruptibly()
        .getNow()
        .syncUninterruptibly();

    await()
        .atMost(Duration.ofSeconds(20))
        .until(acceptedCount::get, count -> count == CLIENT_COUNT);
    timer.cancel(false);
  }
}
