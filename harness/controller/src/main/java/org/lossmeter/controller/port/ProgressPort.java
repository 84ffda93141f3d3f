package org.lossmeter.controller.port;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.control.AttemptProgress;

/** The exchange with the coordinator, which never delays the controller. */
public interface ProgressPort {
  /** May lose {@code progress}; the next call replaces it. */
  void publishProgress(AttemptProgress progress);

  /** Completes once the coordinator asks for the attempt to end after its current round. */
  default CompletableFuture<Void> awaitStopRequest() {
    return new CompletableFuture<>();
  }

  /** Records an event; see {@link org.lossmeter.common.EventKinds}. */
  void recordEvent(String kind, String node, Map<String, String> details);

  /** Receives the exception that aborts the attempt, for diagnosis. */
  default void reportFailure(Throwable failure) {}
}
