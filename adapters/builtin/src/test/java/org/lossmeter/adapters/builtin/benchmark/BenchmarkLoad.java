package org.lossmeter.adapters.builtin.benchmark;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.network.EventLoops;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ProbeCodec;

/**
 * Sends {@link BenchmarkRows} in ticks of 1 ms. It slows down rather than leave more than {@link
 * #MAX_PENDING_WRITES} writes without a reply.
 */
final class BenchmarkLoad implements WriteListener {

  private static final int MAX_PENDING_WRITES = 100_000;

  private final List<WriteConnection> connections = new ArrayList<>();
  private final EventLoop loop = EventLoops.createGroup(1, "load").next();
  private final BenchmarkRows rows;
  private CompletableFuture<Void> completion = new CompletableFuture<>();
  private long targetCount;
  private long sentCount;
  private long ackCount;

  BenchmarkLoad(BenchmarkRows rows, WriteClient client, String primary, int connectionCount) {
    this.rows = rows;
    for (int index = 0; index < connectionCount; index++) {
      connections.add(client.connect(primary, loop, this).join());
    }
  }

  /** Returns once {@code writeCount} more writes are acknowledged. */
  void sendWrites(long writeCount, long writesPerSecond) {
    long startNanos = System.nanoTime();
    long startCount = targetCount;
    targetCount += writeCount;
    completion = new CompletableFuture<>();
    Future<?> ticks =
        loop.scheduleWithFixedDelay(
            () ->
                sendThrough(
                    startCount + (long) ((System.nanoTime() - startNanos) / 1e9 * writesPerSecond)),
            0,
            1,
            TimeUnit.MILLISECONDS);
    completion.join();
    ticks.cancel(false);
  }

  @Override
  public void onReply(Outcome outcome) {
    if (outcome != Outcome.ACKNOWLEDGED) {
      completion.completeExceptionally(new IOException("a write was " + outcome));
    } else if (++ackCount == targetCount) {
      completion.complete(null);
    }
  }

  @Override
  public void onClosed() {
    completion.completeExceptionally(new IOException("a load connection closed"));
  }

  private void sendThrough(long scheduledCount) {
    long limit = Math.min(Math.min(scheduledCount, targetCount), ackCount + MAX_PENDING_WRITES);
    for (; sentCount < limit; sentCount++) {
      rows.generateRow(
          (key, value) ->
              connections
                  .get(ProbeCodec.readClientId(value, 0) % connections.size())
                  .send(key, key.length, value, value.length));
    }
    connections.forEach(WriteConnection::flush);
  }
}
