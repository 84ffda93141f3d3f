package org.lossmeter.load.stream;

import org.lossmeter.recording.Outcome;

/**
 * The records of a worker's ledger stream. Each starts with the varint {@code clientId << 3 |
 * code}. A client's writes are resolved in send order, so a count stands for the next range of its
 * numbers.
 */
enum RecordType {
  /** Followed by a count. */
  ACKNOWLEDGED(0),
  /** Followed by a count. */
  UNANSWERED(1),
  /** Followed by a count. */
  REJECTED(2),
  /** Followed by the count of newly reserved sequence numbers. */
  RESERVE(3),
  /** Followed by the last sequence number that may have been sent. */
  RELEASE(4),
  /** Followed by the node, process and term that the client's next outcomes come from. */
  ORIGIN(5),
  /** Followed by the step's name, {@code before} and {@code after}. */
  MARKER(6),
  /**
   * Followed by a count of writes whose replies the client may have discarded. A count of 0 is a
   * retraction: the sequence number of an unanswered or rejected write follows, which becomes
   * uncovered. For a client of an earlier stream, another 0 precedes that number.
   */
  UNCOVERED(7);

  static final int CODE_BITS = 3;
  private static final RecordType[] TYPES_BY_CODE = values();

  final int code;

  RecordType(int code) {
    this.code = code;
  }

  static RecordType fromCode(int code) {
    return TYPES_BY_CODE[code];
  }

  static RecordType fromOutcome(Outcome outcome) {
    return switch (outcome) {
      case ACKNOWLEDGED -> ACKNOWLEDGED;
      case UNANSWERED -> UNANSWERED;
      case REJECTED -> REJECTED;
      case UNCOVERED -> UNCOVERED;
    };
  }
}
