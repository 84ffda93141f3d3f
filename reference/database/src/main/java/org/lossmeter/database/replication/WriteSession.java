package org.lossmeter.database.replication;

/** A client of the primary. All calls arrive on the node's thread. */
public interface WriteSession {
  /** Acknowledges the session's oldest pending write. Must not call back into the node. */
  void acknowledgeWrite(long listLength);

  /** Reports that the node is no longer primary: every pending write has an unknown outcome. */
  void abortWrites();
}
