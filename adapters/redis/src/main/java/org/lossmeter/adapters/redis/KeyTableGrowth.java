package org.lossmeter.adapters.redis;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The next growth of a server's key table, which allocates memory for all existing keys at once.
 *
 * @param freeKeyCount the number of new keys that cannot cause it
 * @param bytes the new table's share of the existing keys
 */
record KeyTableGrowth(long freeKeyCount, long bytes) {
  private static final Pattern KEY_COUNT = Pattern.compile("keys=([0-9]+)");

  /** Valkey's buckets need up to 18.3 bytes, and Redis's 16. */
  private static final int BYTES_PER_KEY = 19;

  /** Covers the keys that other applications add or remove meanwhile. */
  private static final double MARGIN = 0.01;

  /**
   * A table grows at a power of two times one of these: when it is full, or else when it is so
   * overfull that maxmemory no longer defers that. Valkey before 8.1 has Redis's table.
   */
  private static final List<Double> REDIS_FACTORS = List.of(1.0, 1.618);

  private static final List<Double> VALKEY_FACTORS = List.of(1.0, 1.618, 7.0, 35.0);

  static KeyTableGrowth predictGrowth(ServerInfo info) {
    Matcher count = KEY_COUNT.matcher(info.fields().getOrDefault("db0", ""));
    long keyCount = count.lookingAt() ? Long.parseLong(count.group(1)) : 0;
    double nextThreshold = Double.MAX_VALUE;
    for (double factor :
        info.fields().containsKey("valkey_version") ? VALKEY_FACTORS : REDIS_FACTORS) {
      double threshold = factor;
      while (threshold < keyCount * (1 - MARGIN)) {
        threshold *= 2;
      }
      nextThreshold = Math.min(nextThreshold, threshold);
    }
    return new KeyTableGrowth(
        Math.max(0, (long) (nextThreshold - keyCount * (1 + MARGIN))), keyCount * BYTES_PER_KEY);
  }

  /** Returns a growth that is as early and as large as either. */
  KeyTableGrowth combineWith(KeyTableGrowth other) {
    return new KeyTableGrowth(
        Math.min(freeKeyCount, other.freeKeyCount), Math.max(bytes, other.bytes));
  }
}
