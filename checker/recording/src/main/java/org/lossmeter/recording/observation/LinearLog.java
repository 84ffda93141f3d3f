package org.lossmeter.recording.observation;

import org.jspecify.annotations.Nullable;

/**
 * An adapter's statement that a primary's log is linear: any node that holds one of its records
 * holds exactly the same records before it. A set of transaction IDs, into which a node can merge
 * the transactions of several primaries, is not linear.
 *
 * @param inherited the end of the log when the node became primary, if known
 */
public record LinearLog(@Nullable End inherited) {
  public static final LinearLog WITHOUT_POSITION = new LinearLog(null);

  /**
   * The end of a log. Of two logs that end in one {@code epoch}, the one with the lower {@code
   * offset} is a prefix of the other.
   *
   * @param epoch identifies the one process that wrote the last record as primary
   * @param offset increases by at least 1 with every write
   */
  public record End(long epoch, long offset) {}
}
