package org.lossmeter.ledger.protocol;

/** Size limits of the ledger's inputs and messages. */
public final class Limits {
  /** The largest stream entry or decision value. */
  public static final int MAX_VALUE_BYTES = 1 << 20;

  /** The longest stream name or decision key, in UTF-8. */
  public static final int MAX_NAME_BYTES = 255;

  /** All decisions together; a node reports them in one message. */
  public static final int MAX_TOTAL_DECISION_BYTES = 8 << 20;

  public static final int MAX_FRAME_BYTES = 16 << 20;

  private Limits() {}

  /** Throws {@link IllegalArgumentException} if {@code byteCount} exceeds {@code maxBytes}. */
  public static void checkSize(String subject, long byteCount, long maxBytes) {
    if (byteCount > maxBytes) {
      throw new IllegalArgumentException(
          "Size of " + subject + " is " + byteCount + " bytes; the limit is " + maxBytes);
    }
  }
}
