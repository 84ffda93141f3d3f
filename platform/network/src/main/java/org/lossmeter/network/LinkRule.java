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
 * @param lossShare the share of packets that a {@link Kind#LOSS} rule drops; otherwise ignored
 */
public record LinkRule(
    String id,
    Set<String> senders,
    Set<String> receivers,
    Kind kind,
    Duration delay,
    int bytesPerSecond,
    double lossShare) {
  /** What a rule does until it is removed. */
  public enum Kind {
    /** Holds bytes, closes and connects. */
    STALL,
    /** Delivers bytes and closes late. The delays of overlapping rules add up. */
    DELAY,
    /** Limits the bandwidth of each connection. The lowest of overlapping limits applies. */
    LIMIT,
    /** Drops packets at random, which TCP retransmits. Overlapping rules drop independently. */
    LOSS,
    /** Resets connections and refuses new ones. */
    RESET
  }

  public LinkRule {
    senders = Set.copyOf(senders);
    receivers = Set.copyOf(receivers);
  }

  public LinkRule(
      String id, Set<String> senders, Set<String> receivers, Kind kind, Duration delay) {
    this(id, senders, receivers, kind, delay, 0, 0);
  }

  /** Returns a rule with the same effect on other links. */
  public LinkRule withLinks(String newId, Set<String> newSenders, Set<String> newReceivers) {
    return new LinkRule(newId, newSenders, newReceivers, kind, delay, bytesPerSecond, lossShare);
  }

  public boolean matchesDirection(String sender, String receiver) {
    return senders.contains(sender) && receivers.contains(receiver);
  }
}
