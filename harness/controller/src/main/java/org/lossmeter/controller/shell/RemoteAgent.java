package org.lossmeter.controller.shell;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.EventTransfer;
import org.lossmeter.control.PowerClock;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.Uptime;
import org.lossmeter.recording.RecordingArchive;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.StepEffect;

/** An agent's RPC interface, bound to one attempt. */
final class RemoteAgent implements AgentPort {
  private final AgentClient client;
  private final AgentApi agent;
  private final String attemptId;
  private final int controllerGeneration;
  private final SegmentEncoder encoder;
  private final Path dataDirectory;
  private final EventTransfer events;

  RemoteAgent(
      AgentClient client,
      String attemptId,
      int controllerGeneration,
      SegmentEncoder encoder,
      Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    this.controllerGeneration = controllerGeneration;
    this.client = client;
    this.agent = client.getApi();
    this.attemptId = attemptId;
    this.encoder = encoder;
    this.events = new EventTransfer(agent, attemptId);
  }

  @Override
  public CompletableFuture<AttemptStatus> getAttempt() {
    return agent.getAttempt(attemptId);
  }

  @Override
  public CompletableFuture<Void> recordFaultStart() {
    return agent.recordFaultStart(attemptId);
  }

  @Override
  public CompletableFuture<Void> applyFault(BoundStep step, Duration expiry) {
    return client.getApi(expiry).applyFault(attemptId, controllerGeneration, step);
  }

  @Override
  public CompletableFuture<Void> revertFaults(String idPrefix, Duration expiry) {
    return client.getApi(expiry).revertFaults(attemptId, controllerGeneration, idPrefix);
  }

  @Override
  public CompletableFuture<List<BoundStep>> listSteps(String idPrefix) {
    return agent.listSteps(attemptId, idPrefix);
  }

  @Override
  public CompletableFuture<List<StepEffect>> listFaultEffects(String stepId) {
    return agent.listFaultEffects(attemptId, stepId);
  }

  @Override
  public CompletableFuture<Void> discardFrom(String deadProcess, Duration expiry) {
    return client.getApi(expiry).discardFrom(attemptId, controllerGeneration, deadProcess);
  }

  @Override
  public CompletableFuture<Void> runHook(
      String hook, Map<String, String> variables, Duration expiry) {
    return client.getApi(expiry).runHook(attemptId, controllerGeneration, hook, variables, expiry);
  }

  @Override
  public CompletableFuture<String> takeCursor(String primary, String previousCursor) {
    return agent.takeCursor(attemptId, primary, previousCursor);
  }

  @Override
  public CompletableFuture<Integer> storeSegment(HistorySegment segment) {
    return encoder
        .openArchive(segment)
        .thenCompose(archive -> client.storeSegment(attemptId, segment.id(), archive));
  }

  @Override
  public CompletableFuture<List<SegmentId>> listSegments() {
    return agent.listSegments(attemptId);
  }

  @Override
  public CompletableFuture<HistorySegment> fetchSegment(SegmentId id) {
    return BlockingTasks.callAsync(
        () -> {
          Path file =
              Files.createTempFile(Files.createDirectories(dataDirectory), "segment", ".zip");
          try {
            client.fetchSegment(attemptId, id, file).join();
            return new HistorySegment(id, RecordingArchive.read(file));
          } finally {
            Files.delete(file);
          }
        });
  }

  @Override
  public CompletableFuture<List<RestoreObservation>> listRestoreObservations() {
    return agent.listRestoreObservations(attemptId);
  }

  @Override
  public CompletableFuture<Void> restoreNode(
      int round,
      String node,
      String primary,
      String cursor,
      ExpectedRows expected,
      Duration expiry) {
    return client
        .getApi(expiry)
        .restoreNode(
            attemptId, controllerGeneration, round, node, primary, cursor, expected.encodeRows());
  }

  @Override
  public CompletableFuture<Void> checkReplica(
      int round, String node, String primary, String cursor, ExpectedRows expected) {
    return agent.checkReplica(attemptId, round, node, primary, cursor, expected.encodeRows());
  }

  @Override
  public CompletableFuture<Void> finishWorkers() {
    return agent.finishWorkers(attemptId, controllerGeneration);
  }

  @Override
  public CompletableFuture<PowerClock> readPowerClock() {
    return agent.readPowerClock(attemptId);
  }

  @Override
  public CompletableFuture<Boolean> probeMachine(List<Endpoint> peers) {
    return agent.probeMachine(attemptId, peers);
  }

  @Override
  public CompletableFuture<Uptime> readUptime() {
    return agent.readUptime();
  }

  @Override
  public CompletableFuture<List<Event>> readEvents(Uptime origin) {
    return events.readEvents(origin);
  }
}
