package org.lossmeter.recording.observation;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The function of a process, which decides when its links carry traffic. */
public enum ProcessKind {
  CONTROLLER,
  LEDGER,
  WORKER,
  DATABASE,
  /** Forwards the writes of workers to the primary. */
  ROUTER,
  /** A process of the failover tool that uses each of its links all the time. */
  MONITOR,
  /** A member of a consensus store. Its clients use one member at a time. */
  STORE_MEMBER;

  @JsonValue
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
