package org.lossmeter.controller.port;

import java.util.Map;
import org.lossmeter.control.AttemptProgress;

/** Output that needs no reply. */
public interface ProgressPort {
  /** May lose {@code progress}; the next call replaces it. */
  void publishProgress(AttemptProgress progress);

  /** Records an event; see {@link org.lossmeter.common.EventKinds}. */
  void recordEvent(String kind, String node, Map<String, String> details);

  /** Receives the exception that aborts the attempt, for diagnosis. */
  default void reportFailure(Throwable failure) {}
}
