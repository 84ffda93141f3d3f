package org.lossmeter.ledger.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.ledger.protocol.Message.Append;

class FlushSchedulerTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private int flushCount;
  private final FlushScheduler scheduler =
      new FlushScheduler(channel.eventLoop(), 2, Duration.ofMillis(15), () -> flushCount++);

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  @Test
  void flushesOnceWhenEachWorkerHasAppended() {
    receiveEntries(List.of(new byte[1]));
    assertThat(flushCount).isZero();
    receiveEntries(List.of(new byte[1]));
    assertThat(flushCount).isOne();
    advanceTime(10);
    assertThat(flushCount).isOne();
  }

  @Test
  void flushesASingleAppendAfterTheDelay() {
    receiveEntries(List.of(new byte[1]));
    advanceTime(2);
    assertThat(flushCount).isZero();
    advanceTime(1);
    assertThat(flushCount).isOne();
  }

  @Test
  void doesNotDelayARequestWithoutEntries() {
    receiveEntries(List.of());
    assertThat(flushCount).isOne();
  }

  private void receiveEntries(List<byte[]> entries) {
    scheduler.recordRequest(new Append("worker", 0, entries));
    scheduler.scheduleFlush();
    channel.runPendingTasks();
  }

  private void advanceTime(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }
}
