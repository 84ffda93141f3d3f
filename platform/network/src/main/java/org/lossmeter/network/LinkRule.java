package org.lossmeter.network;

import java.time.Duration;
import java.util.Set;

/**
 * Impairs the traffic from any of {@code senders} to any of {@code receivers}, whichever side
 * opened the connection.
 *
 * @param id names the rule for removal and evidence; several rules may share it
 * @param delay the added one-way delay of a {@link Kind#DELAY} rule; otherwise ignored
 * @param bytesPerSecond the bandwidth of a {@link Kind#LIMIT} rule; otherwise ignored
 */
public record LinkRule(
    String id,
    Set<String> senders,
    Set<String> receivers,
    Kind kind,
    Duration delay,
    int bytesPerSecond) {
  /** What a rule does until it is removed. */
  public enum Kind {
    /** Holds bytes, closes and connects. */
    STALL,
    /** Delivers bytes and closes late. The delays of overlapping rules add up. */
    DELAY,
    /** Limits the bandwidth of each connection. The lowest of overlapping limits applies. */
    LIMIT,
    /** Resets connections and refuses new ones. */
    RESET
  }

  public LinkRule {
    senders = Set.copyOf(senders);
    receivers = Set.copyOf(receivers);
  }

  public LinkRule(
      String id, Set<String> senders, Set<String> receivers, Kind kind, Duration delay) {
    this(id, senders, receivers, kind, delay, 0);
  }

  public boolean matchesDirection(String sender, String receiver) {
    return senders.contains(sender) && receivers.contains(receiver);
  }
}
