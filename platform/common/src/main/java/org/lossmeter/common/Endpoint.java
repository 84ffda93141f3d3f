package org.lossmeter.common;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** A TCP address, written as {@code host:port}. */
public record Endpoint(String host, int port) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Endpoint parse(String text) {
    if (!text.matches("\\S+:\\d{1,5}")) {
      throw new IllegalArgumentException("expected host:port, got \"" + text + "\"");
    }
    int colonIndex = text.lastIndexOf(':');
    return new Endpoint(
        text.substring(0, colonIndex), Integer.parseInt(text.substring(colonIndex + 1)));
  }

  /** Returns whether a client can connect to {@code port}. */
  public boolean hasValidPort() {
    return port >= 1 && port <= 65_535;
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
