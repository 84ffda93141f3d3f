package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of one reply to {@code INFO}. */
record ServerInfo(Map<String, String> fields) {
  private static final Pattern LAG = Pattern.compile(",lag=([0-9]+)");
  private static final Pattern OFFSET = Pattern.compile(",offset=([0-9]+)");

  static ServerInfo parseReply(String reply) {
    return new ServerInfo(
        reply
            .lines()
            .map(line -> line.split(":", 2))
            .filter(parts -> parts.length == 2)
            .collect(
                Collectors.toMap(parts -> parts[0], parts -> parts[1], (first, second) -> first)));
  }

  String getText(String name) throws IOException {
    String value = fields.get(name);
    if (value == null) {
      throw new IOException("the reply to INFO has no field " + name);
    }
    return value;
  }

  /** Returns 0 if the field is absent. */
  long getNumber(String name) {
    return Long.parseLong(fields.getOrDefault(name, "0"));
  }

  /** A master that is still loading its data accepts no write. */
  boolean isPrimary() throws IOException {
    return getText("role").equals("master") && getText("loading").equals("0");
  }

  /** Valkey's {@code redis_version} is a constant. */
  String getVersion() throws IOException {
    return getText(fields.containsKey("valkey_version") ? "valkey_version" : "redis_version");
  }

  long countOnlineReplicas() {
    return streamOnlineReplicas().count();
  }

  /**
   * Returns null unless {@code replicaCount} replicas are online. Each acknowledges once a second,
   * and its {@code lag} is the age of that in whole seconds.
   */
  @Nullable Long findReplicaSilenceMillis(int replicaCount) {
    List<Long> lags = streamReplicaNumbers(LAG).toList();
    return lags.isEmpty() || lags.size() < replicaCount
        ? null
        : TimeUnit.SECONDS.toMillis(Collections.max(lags) + 1);
  }

  /**
   * Returns the offset that {@code replicaCount} replicas have confirmed; 0 if fewer are online.
   */
  long findConfirmedOffset(int replicaCount) {
    return streamReplicaNumbers(OFFSET)
        .sorted(Comparator.reverseOrder())
        .skip(replicaCount - 1L)
        .findFirst()
        .orElse(0L);
  }

  private Stream<Long> streamReplicaNumbers(Pattern field) {
    return streamOnlineReplicas()
        .map(field::matcher)
        .filter(Matcher::find)
        .map(matcher -> Long.valueOf(matcher.group(1)));
  }

  private Stream<String> streamOnlineReplicas() {
    return fields.entrySet().stream()
        .filter(
            field ->
                field.getKey().matches("slave[0-9]+") && field.getValue().contains("state=online"))
        .map(Map.Entry::getValue);
  }
}
