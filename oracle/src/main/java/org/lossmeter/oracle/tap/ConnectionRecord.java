package org.lossmeter.oracle.tap;

import java.util.List;

/**
 * What the tap saw on one closed connection. A tap file holds one per line, as JSON. Times are
 * milliseconds since the epoch.
 *
 * @param node the dialed node's name or, behind a router, the address that the server stated
 * @param worker identifies the client's process
 * @param ackPeriods when the acks that reached the client were forwarded
 */
public record ConnectionRecord(
    String node, String worker, List<AckPeriod> ackPeriods, List<WriteRange> ranges) {
  /** Reply ages are capped at this value. */
  public static final int MAX_REPLY_AGE_MILLIS = 500;

  /** Send times are rounded down to a multiple of this value. */
  public static final int TIME_RESOLUTION_MILLIS = 250;

  /** Acks that are closer than this belong to one period. */
  public static final int MIN_ACK_GAP_MILLIS = 80;

  /** A series of acks without a gap. */
  public record AckPeriod(long firstMillis, long lastMillis) {}

  /** The reply that reached the client's socket for a write. */
  public enum Reply {
    ACK,
    ERROR,
    NONE
  }

  /**
   * Consecutive writes of one client, both ends included.
   *
   * @param replyAgeMillis time from the reply to the connection's last request, rounded up; 0 for a
   *     later reply or none
   */
  public record WriteRange(
      int clientId,
      long firstSequence,
      long lastSequence,
      long sentMillis,
      Reply reply,
      int replyAgeMillis) {}
}
