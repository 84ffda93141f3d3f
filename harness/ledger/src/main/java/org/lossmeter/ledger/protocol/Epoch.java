package org.lossmeter.ledger.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * The highest known incarnation of each ledger node. A restart raises the epoch, which voids every
 * reply that the node's earlier incarnations gave: replies count together only if their epochs are
 * equal.
 */
public record Epoch(List<Integer> incarnations) {
  /** The incarnations on one machine. A node is restarted at most once a second. */
  private static final int INCARNATIONS_PER_MACHINE = 1 << 22;

  public Epoch {
    incarnations = List.copyOf(incarnations);
  }

  /**
   * Returns the incarnation of a node's start number {@code startCount} on the machine that it has
   * after {@code replacementCount} replacements. It exceeds every one on an earlier machine, whose
   * agent may still be restarting the node.
   */
  public static int computeIncarnation(int replacementCount, int startCount) {
    Objects.checkIndex(startCount, INCARNATIONS_PER_MACHINE);
    return Math.multiplyExact(replacementCount, INCARNATIONS_PER_MACHINE) + startCount;
  }

  /** Returns what the node at {@code nodeIndex} knows when it starts as {@code incarnation}. */
  public static Epoch createInitial(int nodeCount, int nodeIndex, int incarnation) {
    List<Integer> incarnations = new ArrayList<>(Collections.nCopies(nodeCount, 1));
    incarnations.set(nodeIndex, incarnation);
    return new Epoch(incarnations);
  }

  /** Returns the element-wise maximum. */
  public Epoch merge(Epoch other) {
    if (equals(other)) {
      return this;
    }
    List<Integer> merged = new ArrayList<>();
    for (int index = 0; index < incarnations.size(); index++) {
      merged.add(Math.max(incarnations.get(index), other.incarnations.get(index)));
    }
    return new Epoch(merged);
  }

  /** Returns 1 plus the replacements and the restarts on the current machines, for display. */
  public long computeNumber() {
    return 1
        + incarnations.stream()
            .mapToLong(
                incarnation ->
                    incarnation / INCARNATIONS_PER_MACHINE
                        + incarnation % INCARNATIONS_PER_MACHINE
                        - 1L)
            .sum();
  }
}
