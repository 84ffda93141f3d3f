package org.lossmeter.load.worker;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.AsciiEncoding;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.PayloadSize;

/**
 * Builds the probe that each write of every workload carries, for a random key, in reused buffers.
 * Payloads are random, so they do not compress.
 */
final class ProbeGenerator {
  private static final String KEY_PREFIX = "a:";

  private final ProbeCodec codec;
  private final UniformRandomProvider random;
  private final DiscreteSampler keySampler;
  private final DiscreteSampler sizeSampler;
  private final int[] payloadSizes;
  private final byte[] key = (KEY_PREFIX + Integer.MAX_VALUE).getBytes(StandardCharsets.US_ASCII);
  private final byte[] value;

  ProbeGenerator(String attemptId, LoadSettings load, UniformRandomProvider random) {
    this.codec = new ProbeCodec(attemptId);
    this.random = random;
    keySampler = new ZipfSampler(random, load.keys(), load.keySkew());
    sizeSampler =
        AliasMethodDiscreteSampler.of(
            random, load.payloadBytes().stream().mapToDouble(PayloadSize::weight).toArray());
    payloadSizes = load.payloadBytes().stream().mapToInt(PayloadSize::bytes).toArray();
    value = new byte[ProbeCodec.HEADER_BYTES + Arrays.stream(payloadSizes).max().orElseThrow()];
  }

  /** Queues the probe with this identity, without a flush. */
  void sendProbe(ClientConnection connection, int clientId, long sequence) {
    int keyLength = encodeKey(keySampler.sample());
    int payloadSize = payloadSizes[sizeSampler.sample()];
    if (payloadSize > 0) {
      random.nextBytes(value, ProbeCodec.HEADER_BYTES, payloadSize);
    }
    int valueLength = ProbeCodec.HEADER_BYTES + payloadSize;
    codec.encodeHeader(clientId, sequence, key, 0, keyLength, value, 0, valueLength);
    connection.sendWrite(key, keyLength, value, valueLength);
  }

  /** Writes the digits of {@code keyNumber} after the prefix, and returns the key's length. */
  private int encodeKey(int keyNumber) {
    int keyLength = KEY_PREFIX.length() + AsciiEncoding.digitCount(keyNumber);
    int remaining = keyNumber;
    for (int index = keyLength - 1; index >= KEY_PREFIX.length(); index--) {
      key[index] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
    return keyLength;
  }
}
