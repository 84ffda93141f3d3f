package org.lossmeter.settings;

/** How many replicas confirm a write before its ack: none, one, or the term's whole replica set. */
public enum ReplicationMode implements Labeled {
  ASYNC,
  SEMI_SYNC,
  SYNC;

  /** Returns the number of replicas that must confirm a write while all nodes are up. */
  public int countAwaitedReplicas(int nodeCount) {
    return switch (this) {
      case ASYNC -> 0;
      case SEMI_SYNC -> 1;
      case SYNC -> nodeCount - 1;
    };
  }
}
