package org.lossmeter.recording;

import org.lossmeter.common.SnakeCaseLabeled;

/** What the sealed ledger says about an issued write. */
public enum Outcome implements SnakeCaseLabeled {
  /** The client read a success reply, and that fact is durable on a ledger majority. */
  ACKNOWLEDGED,
  /** A timeout, a disconnect or an ambiguous error: the client saw no ack. */
  UNANSWERED,
  /** The database refused the write before logging it. */
  REJECTED,
  /** No outcome was recorded, so the client may have seen an ack. */
  UNCOVERED
}
