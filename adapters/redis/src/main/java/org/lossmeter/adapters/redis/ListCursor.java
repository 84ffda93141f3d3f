package org.lossmeter.adapters.redis;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.lossmeter.common.Json;
import org.lossmeter.recording.ProbeCodec;
import redis.clients.jedis.Jedis;

/**
 * The length of each list, and a digest of their last values. Values are unique and lists only
 * grow, so a node with the same values at those indexes has no later write before them.
 */
record ListCursor(SortedMap<String, Long> lengths, String digest) {
  private static final int PIPELINE_DEPTH = 256;

  static ListCursor queryCursor(Jedis jedis, Set<String> keys) {
    SortedMap<String, Long> lengths = queryLengths(jedis, keys);
    return new ListCursor(lengths, queryDigest(jedis, lengths).orElse(""));
  }

  static SortedMap<String, Long> queryLengths(Jedis jedis, Set<String> keys) {
    SortedMap<String, Long> lengths = new TreeMap<>();
    Iterator<Object> replies =
        RedisConnector.runPipeline(jedis, keys.stream().map(key -> List.of("LLEN", key)).toList())
            .iterator();
    keys.forEach(key -> lengths.put(key, (Long) replies.next()));
    return lengths;
  }

  static ListCursor parseText(String text) throws IOException {
    try (InputStream input =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text)))) {
      return Json.getMapper().readValue(input, ListCursor.class);
    }
  }

  String formatText() throws IOException {
    try (InputStream input =
        new DeflaterInputStream(new ByteArrayInputStream(Json.toBytes(this)))) {
      return Base64.getEncoder().encodeToString(input.readAllBytes());
    }
  }

  boolean isValidOn(Jedis jedis) {
    return queryDigest(jedis, lengths).equals(Optional.of(digest));
  }

  /** Empty if a list is shorter than its entry in {@code lengths}. */
  private static Optional<String> queryDigest(Jedis jedis, SortedMap<String, Long> lengths) {
    List<List<String>> commands =
        lengths.entrySet().stream()
            .map(entry -> List.of("LINDEX", entry.getKey(), Long.toString(entry.getValue() - 1)))
            .toList();
    ByteArrayOutputStream headers = new ByteArrayOutputStream();
    for (int start = 0; start < commands.size(); start += PIPELINE_DEPTH) {
      for (Object reply :
          RedisConnector.runPipeline(
              jedis, commands.subList(start, Math.min(start + PIPELINE_DEPTH, commands.size())))) {
        if (!(reply instanceof byte[] value)) {
          return Optional.empty();
        }
        headers.write(value, 0, Math.min(value.length, ProbeCodec.HEADER_BYTES));
      }
    }
    return Optional.of(UUID.nameUUIDFromBytes(headers.toByteArray()).toString());
  }
}
