package org.lossmeter.network.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lossmeter.network.ReplyDelivery;

class ReplyStallsTest {
  @Test
  void deliversEveryReplyOfAHandshakeWithSeveralRoundTrips() {
    EmbeddedChannel channel = new EmbeddedChannel();
    ReplyDelivery delivery = new ReplyDelivery();
    new ReplyStalls(1, Duration.ofSeconds(5), new SplittableRandom(1))
        .scheduleStall(channel, delivery);

    for (String reply : List.of("greeting", "login", "role", "first ack", "second ack")) {
      delivery.setInHandshake(!reply.endsWith("ack"));
      channel.writeInbound(reply);
      channel.runPendingTasks();
    }

    assertThat(channel.inboundMessages()).containsExactly("greeting", "login", "role", "first ack");
  }

  @Test
  void deliversTheFirstReplyAndDropsLaterOnes() {
    EmbeddedChannel channel = new EmbeddedChannel();
    new ReplyStalls(1, Duration.ofSeconds(5), new SplittableRandom(1))
        .scheduleStall(channel, new ReplyDelivery());
    channel.runPendingTasks();

    channel.writeInbound("handshake");
    channel.runPendingTasks();
    channel.writeInbound("ack");

    assertThat(channel.inboundMessages()).containsExactly("handshake");
  }

  @Test
  void stallsConnectionsForTheConfiguredShareOfTime() {
    Duration timeout = Duration.ofSeconds(5);
    ReplyStalls stalls = new ReplyStalls(0.02, timeout, new SplittableRandom(1));

    double meanHealthyNanos =
        IntStream.range(0, 20_000)
            .mapToDouble(index -> (double) stalls.drawHealthyNanos())
            .average()
            .orElseThrow();

    assertThat(timeout.toNanos() / (timeout.toNanos() + meanHealthyNanos)).isBetween(0.019, 0.021);
  }
}
