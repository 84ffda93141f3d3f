package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The fields of one reply to {@code INFO}. */
record ServerInfo(Map<String, String> fields) {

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

  private Stream<String> streamOnlineReplicas() {
    return fields.entrySet().stream()
        .filter(
            field ->
                field.getKey().matches("slave[0-9]+") && field.getValue().contains("state=online"))
        .map(Map.Entry::getValue);
  }
}
