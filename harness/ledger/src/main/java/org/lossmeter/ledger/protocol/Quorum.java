package org.lossmeter.ledger.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The latest reply of each node. Finds majorities whose replies lie within one epoch. */
public final class Quorum<T extends Quorum.Reply> {
  /** A statement that a node made in one epoch. */
  public interface Reply {
    Epoch epoch();
  }

  private final Map<Integer, T> replies = new TreeMap<>();
  private final int majoritySize;

  public Quorum(int nodeCount) {
    majoritySize = computeMajoritySize(nodeCount);
  }

  public static int computeMajoritySize(int nodeCount) {
    return nodeCount / 2 + 1;
  }

  public void putReply(int nodeIndex, T reply) {
    replies.put(nodeIndex, reply);
  }

  /**
   * Returns the replies in {@code epoch} that satisfy {@code condition}, or an empty list if they
   * are not a majority.
   */
  public List<T> findMajority(Epoch epoch, Predicate<T> condition) {
    List<T> matching = new ArrayList<>(replies.size());
    for (T reply : replies.values()) {
      if (reply.epoch().equals(epoch) && condition.test(reply)) {
        matching.add(reply);
      }
    }
    if (matching.size() < majoritySize) {
      matching.clear();
    }
    return matching;
  }
}
