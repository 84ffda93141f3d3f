package org.lossmeter.controller.shell;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.controller.port.ProgressPort;
import org.lossmeter.process.EventLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends progress to the local agent, and writes the controller's logs. */
final class AgentProgress implements ProgressPort {
  private static final Logger LOGGER = LoggerFactory.getLogger(AgentProgress.class);

  private final AgentApi agent;
  private final String attemptId;
  private final EventLog eventLog;
  private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();
  private String loggedActivity = "";

  /** The futures of {@code agent} must complete on the controller's thread. */
  AgentProgress(AgentApi agent, String attemptId, EventLog eventLog) {
    this.agent = agent;
    this.attemptId = attemptId;
    this.eventLog = eventLog;
  }

  @Override
  public void publishProgress(AttemptProgress progress) {
    if (!progress.activity().equals(loggedActivity)) {
      loggedActivity = progress.activity();
      LOGGER.info("{}: {}", progress.phase(), loggedActivity);
    }
    agent
        .publishProgress(attemptId, progress)
        .thenAccept(
            stopRequested -> {
              if (stopRequested) {
                stopRequest.complete(null);
              }
            });
  }

  @Override
  public CompletableFuture<Void> awaitStopRequest() {
    return stopRequest;
  }

  @Override
  public void recordEvent(String kind, String node, Map<String, String> details) {
    eventLog.record(kind, node, details);
  }

  @Override
  public void reportFailure(Throwable failure) {
    LOGGER.warn("the attempt cannot continue", failure);
  }
}
