package org.lossmeter.adapters.sql;

import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;

/** The causes of loss that SQL databases share. */
public final class SqlLossCauses {
  private SqlLossCauses() {}

  /** {@code behavior} says what the server does with the cancel request. */
  public static LossCause describeCancelledCommit(String behavior) {
    return LossCause.of(
        LossMechanism.CANCELLED_COMMIT,
        "",
        behavior + " No replica had those writes.",
        "Do not cancel a commit: on a timeout, close the connection and treat the write as unknown. Remove query timeouts from the applications' drivers.",
        "load.on_timeout=close");
  }
}
