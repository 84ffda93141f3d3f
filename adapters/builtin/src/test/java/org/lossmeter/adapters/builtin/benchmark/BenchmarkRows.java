package org.lossmeter.adapters.builtin.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.simple.RandomSource;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.AttemptPlan;

/** Generates 24-byte probes for 100,000 Zipf-distributed keys from 400 client IDs. */
final class BenchmarkRows {
  private static final int KEY_COUNT = 100_000;
  private static final int CLIENT_COUNT = 400;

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
  private final ProbeCodec codec;

  BenchmarkRows(AttemptPlan plan) {
    codec = new ProbeCodec(plan.attemptId());
  }

  /** Passes the next key and value to {@code consumer}, which must copy them. */
  void generateRow(BiConsumer<byte[], byte[]> consumer) {
    int client = random.nextInt(CLIENT_COUNT);
    byte[] key = keys.get(keySampler.sample());
    random.nextBytes(value, ProbeCodec.HEADER_BYTES, Long.BYTES);
    codec.encodeHeader(client + 1, ++sequences[client], key, 0, key.length, value, 0, value.length);
    consumer.accept(key, value);
  }
}
