package org.lossmeter.settings;

/** How many replicas confirm a write before its ack: none, one, or the term's whole replica set. */
public enum ReplicationMode implements Labeled {
  ASYNC,
  SEMI_SYNC,
  SYNC
}
