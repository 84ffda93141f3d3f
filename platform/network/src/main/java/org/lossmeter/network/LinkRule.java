package org.lossmeter.network;

import java.time.Duration;
import java.util.Set;

/**
 * Impairs the traffic from any of {@code senders} to any of {@code receivers}, whichever side
 * opened the connection.
 *
 * @param id names the rule for removal and evidence; several rules may share it
 * @param delay the added one-way delay of a {@link Kind#DELAY} rule; otherwise ignored
 */
public record LinkRule(
    String id, Set<String> senders, Set<String> receivers, Kind kind, Duration delay) {
  /** What a rule does until it is removed. */
  public enum Kind {
    /** Holds bytes, closes and connects. */
    STALL,
    /** Delivers bytes and closes late. The delays of overlapping rules add up. */
    DELAY,
    /** Resets connections and refuses new ones. */
    RESET
  }

  public LinkRule {
    senders = Set.copyOf(senders);
    receivers = Set.copyOf(receivers);
  }

  public boolean matchesDirection(String sender, String receiver) {
    return senders.contains(sender) && receivers.contains(receiver);
  }
}
