package org.lossmeter.common.fact;

import org.lossmeter.common.SnakeCaseLabeled;

/** The function of a process, which decides when its links carry traffic. */
public enum ProcessKind implements SnakeCaseLabeled {
  CONTROLLER,
  LEDGER,
  WORKER,
  DATABASE,
  /** Forwards the writes of workers to the primary. */
  ROUTER,
  /** A process of the failover tool that uses each of its links all the time. */
  MONITOR,
  /** A member of a consensus store. Its clients use one member at a time. */
  STORE_MEMBER
}
