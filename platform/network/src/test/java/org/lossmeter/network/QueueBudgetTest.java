package org.lossmeter.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.internal.PlatformDependent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QueueBudgetTest {
  private static final int BUDGET_BYTES = 512 << 10;
  private static final int WRITE_BYTES = 4_096;
  private static final int CONNECTION_COUNT = 20;

  private final LinkTable links = new LinkTable(new QueueBudget(BUDGET_BYTES));
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  /** Exhausting the process's budget would disturb the other tests of this JVM. */
  @Test
  void budgetOfTheProcessFitsItsHeapAndItsDirectMemory() {
    assertThat(QueueBudget.PROCESS)
        .extracting("limitBytes", InstanceOfAssertFactories.LONG)
        .isPositive()
        .isLessThanOrEqualTo(Runtime.getRuntime().maxMemory() / 3)
        .isLessThanOrEqualTo(PlatformDependent.maxDirectMemory() / 3);
  }

  @ParameterizedTest
  @EnumSource(names = {"STALL", "DELAY"})
  void impairedConnectionsShareOneBudgetAndDeliverEveryAcceptedByte(LinkRule.Kind kind) {
    addRule(kind);
    long acceptedBytes =
        Stream.generate(this::openChannel)
            .limit(CONNECTION_COUNT)
            .mapToLong(QueueBudgetTest::writeUntilFull)
            .sum();

    assertThat(acceptedBytes)
        .isLessThanOrEqualTo(BUDGET_BYTES + CONNECTION_COUNT * QueueBudget.MIN_QUEUE_BYTES);
    links.removeRules("rule");
    channels.forEach(EmbeddedChannel::runPendingTasks);
    assertThat(channels).allMatch(EmbeddedChannel::isWritable);
    assertThat(
            channels.stream()
                .flatMap(channel -> channel.outboundMessages().stream())
                .mapToLong(message -> ((ByteBuf) message).readableBytes())
                .sum())
        .isEqualTo(acceptedBytes);
  }

  @Test
  void connectionKeepsItsMinimumAndGetsTheMemoryOfAClosedOne() {
    addRule(LinkRule.Kind.STALL);
    EmbeddedChannel first = openChannel();
    long firstBytes = writeUntilFull(first);
    EmbeddedChannel second = openChannel();

    assertThat(writeUntilFull(second)).isEqualTo(QueueBudget.MIN_QUEUE_BYTES);
    first.close();
    second.close();
    assertThat(writeUntilFull(openChannel())).isEqualTo(firstBytes);
  }

  private void addRule(LinkRule.Kind kind) {
    links.addRule(
        new LinkRule("rule", Set.of("worker"), Set.of("database"), kind, Duration.ofHours(1)));
  }

  private EmbeddedChannel openChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channels.add(channel);
    links.attachChannel(channel, "worker", "database", Duration.ZERO);
    return channel;
  }

  private static long writeUntilFull(EmbeddedChannel channel) {
    long byteCount = 0;
    for (; channel.isWritable(); byteCount += WRITE_BYTES) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[WRITE_BYTES]));
    }
    return byteCount;
  }
}
