package org.lossmeter.adapters.builtin.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.simple.RandomSource;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.network.EventLoops;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.AttemptPlan;

/**
 * Sends 24-byte probes to 100,000 Zipf-distributed keys from 400 client IDs, in ticks of 1 ms. It
 * slows down rather than leave more than {@link #MAX_PENDING_WRITES} writes without a reply.
 */
final class BenchmarkLoad implements WriteListener {
  private static final int KEY_COUNT = 100_000;
  private static final int CLIENT_COUNT = 400;
  private static final int MAX_PENDING_WRITES = 100_000;

  private final UniformRandomProvider random = RandomSource.XO_RO_SHI_RO_128_PP.create();
  private final DiscreteSampler keySampler =
      AliasMethodDiscreteSampler.of(
          random, IntStream.rangeClosed(1, KEY_COUNT).mapToDouble(rank -> 1.0 / rank).toArray());
  private final List<byte[]> keys =
      IntStream.range(0, KEY_COUNT)
          .mapToObj(rank -> String.format(Locale.ROOT, "a:%05d", rank).getBytes(UTF_8))
          .toList();
  private final long[] sequences = new long[CLIENT_COUNT];
  private final byte[] value = new byte[ProbeCodec.HEADER_BYTES + Long.BYTES];
  private final List<WriteConnection> connections = new ArrayList<>();
  private final EventLoop loop = EventLoops.createGroup(1, "load").next();
  private final ProbeCodec codec;
  private CompletableFuture<Void> completion = new CompletableFuture<>();
  private long targetCount;
  private long sentCount;
  private long ackCount;

  BenchmarkLoad(AttemptPlan plan, WriteClient client, String primary, int connectionCount) {
    codec = new ProbeCodec(plan.attemptId());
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
      int client = random.nextInt(CLIENT_COUNT);
      byte[] key = keys.get(keySampler.sample());
      random.nextBytes(value, ProbeCodec.HEADER_BYTES, Long.BYTES);
      codec.encodeHeader(
          client + 1, ++sequences[client], key, 0, key.length, value, 0, value.length);
      connections.get(client % connections.size()).send(key, key.length, value, value.length);
    }
    connections.forEach(WriteConnection::flush);
  }
}
