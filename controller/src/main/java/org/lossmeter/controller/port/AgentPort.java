package org.lossmeter.controller.port;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.agent.AttemptStatus;
import org.lossmeter.agent.BoundStep;
import org.lossmeter.core.Event;

/** One machine's {@link org.lossmeter.agent.AgentApi} operations on the controller's attempt. */
public interface AgentPort {
  CompletableFuture<AttemptStatus> getAttempt();

  CompletableFuture<Void> applyFault(BoundStep step);

  CompletableFuture<Void> revertFaults(String idPrefix);

  CompletableFuture<Map<String, Long>> getFaultEffect(String stepId);

  CompletableFuture<Void> discardFrom(String deadProcess);

  CompletableFuture<Void> runHook(String hook, Map<String, String> variables);

  CompletableFuture<Void> finishWorkers();

  CompletableFuture<List<Event>> readEvents();
}
