package org.lossmeter.adapter;

import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.AckOrigin;

/** Receives the replies of one connection, on its event loop. */
public interface WriteListener {
  /**
   * Called once per write, in send order. An ambiguous error is {@link Outcome#UNANSWERED}. A write
   * whose ack may have reached the socket without being read is {@link Outcome#UNCOVERED}.
   */
  void onReply(Outcome outcome);

  /** Called if a pooler has moved the connection: {@code node} sent the replies that follow. */
  default void onNodeChange(String node) {}

  /** Like {@link #onNodeChange}, for a connection that also knows the process and its term. */
  default void onOriginChange(AckOrigin origin) {
    onNodeChange(origin.node());
  }

  /** Called before the acks of each commit, by a database with transactions. */
  default void onCommit() {}

  /** Called instead of {@link #onCommit} if the ack is a retry's duplicate-key error. */
  default void onDuplicateKey() {}

  /** Called once. No reply follows, so the remaining writes are unanswered. */
  void onClosed();
}
