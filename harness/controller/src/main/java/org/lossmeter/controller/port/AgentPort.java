package org.lossmeter.controller.port;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.PowerClock;
import org.lossmeter.process.Uptime;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentIndex;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.StepEffect;

/**
 * One machine's {@link org.lossmeter.control.AgentApi} operations on the controller's attempt. The
 * agent starts a command within its {@code expiry} or never.
 */
public interface AgentPort {
  CompletableFuture<AttemptStatus> getAttempt();

  CompletableFuture<Void> recordFaultStart();

  CompletableFuture<Void> applyFault(BoundStep step, Duration expiry);

  CompletableFuture<Void> revertFaults(String idPrefix, Duration expiry);

  CompletableFuture<List<BoundStep>> listSteps(String idPrefix);

  CompletableFuture<List<StepEffect>> listFaultEffects(String stepId);

  CompletableFuture<Void> discardFrom(String deadProcess, Duration expiry);

  CompletableFuture<Void> runHook(String hook, Map<String, String> variables, Duration expiry);

  CompletableFuture<String> takeCursor(String primary, String previousCursor);

  /** Durably stores {@code segment}, and returns {@link SegmentIndex#countClosedRounds}. */
  CompletableFuture<Integer> storeSegment(HistorySegment segment);

  CompletableFuture<List<SegmentId>> listSegments();

  CompletableFuture<HistorySegment> fetchSegment(SegmentId id);

  CompletableFuture<Void> restoreNode(
      int round,
      String node,
      String primary,
      String cursor,
      ExpectedRows expected,
      Duration expiry);

  CompletableFuture<Void> checkReplica(
      int round, String node, String primary, String cursor, ExpectedRows expected);

  CompletableFuture<List<RestoreObservation>> listRestoreObservations();

  CompletableFuture<Void> finishWorkers();

  CompletableFuture<Uptime> readUptime();

  /** See {@link org.lossmeter.control.AgentApi#probeMachine}. */
  CompletableFuture<Boolean> probeMachine(List<Endpoint> peers);

  CompletableFuture<PowerClock> readPowerClock();

  /** Returns the events of the machine, with times that count from {@code origin}. */
  CompletableFuture<List<Event>> readEvents(Uptime origin);
}
