package org.lossmeter.systemtests.campaign;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.FileTransfer;
import org.lossmeter.control.Phase;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.history.SyntheticHistory;
import org.lossmeter.rules.trial.ObservationFactory;
import org.lossmeter.rules.trial.SamplesBuilder;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Reports a running load to its agent, and ends the attempt when and how the test says. */
final class SimulatedController {
  static final long WRITE_COUNT = 1000;
  private static final long FAULT_SEQUENCE = 100;

  private final AttemptPlan plan;
  private final Function<Endpoint, AgentApi> agents;
  private final Path recordingDirectory;
  private final SyntheticHistory history;
  private final List<HistorySegment> segments = new ArrayList<>();

  SimulatedController(
      AttemptPlan plan, Function<Endpoint, AgentApi> agents, Path recordingDirectory) {
    this.plan = plan;
    this.agents = agents;
    this.recordingDirectory = recordingDirectory;
    history = new SyntheticHistory(plan.settings());
    publishPhase(Phase.LOAD, null);
  }

  AttemptPlan getPlan() {
    return plan;
  }

  Endpoint getAgent() {
    return plan.getProcess("controller").agent();
  }

  void abortAttempt() {
    abortAttempt(new Invalidity(Reason.LEDGER_MAJORITY_LOST, "two nodes are down"));
  }

  void abortAttempt(Invalidity invalidity) {
    awaitStart();
    publishPhase(Phase.ABORTED, invalidity);
  }

  /** Stores the history up to round {@code number}, which lost {@code lostCount} writes. */
  void publishRound(int number, long lostCount, Collection<Endpoint> recipients) {
    awaitStart();
    while (segments.size() < number) {
      segments.add(history.closeRound(segments.size() + 1 == number ? lostCount : 0));
    }
    segments.forEach(segment -> copySegment(segment, recipients));
  }

  /** Stores a loss of the first round that its closed segment may withdraw. */
  void publishOpenRound(long lostCount) {
    awaitStart();
    Recording round = new SyntheticHistory(plan.settings()).closeRound(lostCount).recording();
    copySegment(
        new HistorySegment(new SegmentId(1, SegmentId.Kind.OPEN, 0, 0), round), plan.getAgents());
  }

  /** Stores the proposal of the round after those of {@link #publishRound}. */
  void proposeRound(long lostCount) {
    awaitStart();
    SegmentId id = new SegmentId(segments.size() + 1, SegmentId.Kind.PROPOSED, 0, 0);
    copySegment(
        new HistorySegment(id, history.closeRound(lostCount).recording()), plan.getAgents());
  }

  private void copySegment(HistorySegment segment, Collection<Endpoint> recipients) {
    byte[] archive = SyntheticHistory.encodeSegment(segment);
    for (Endpoint agent : recipients) {
      agents.apply(agent).storeSegmentChunk(plan.attemptId(), segment.id(), 0, archive).join();
    }
  }

  void beginFault() {
    awaitStart();
    agents.apply(getAgent()).recordFaultStart(plan.attemptId()).join();
  }

  void finishAttempt(long lostCount) throws IOException {
    commitRecording(lostCount, plan.getProcesses(Role.LEDGER));
    publishPhase(Phase.DONE, null);
  }

  void commitRecording(long lostCount, List<ProcessPlan> ledgerNodes) throws IOException {
    awaitStart();
    String checksums = RecordingWriter.writeFiles(createRecording(lostCount), recordingDirectory);
    String digest = RecordingWriter.computeDigest(checksums);
    for (ProcessPlan ledgerNode : ledgerNodes) {
      AgentApi agent = agents.apply(ledgerNode.agent());
      for (String name : FileTransfer.listNames(recordingDirectory)) {
        byte[] content = Files.readAllBytes(recordingDirectory.resolve(name));
        agent.stageChunk(plan.attemptId(), digest, name, 0, content).join();
      }
      agent.commitRecording(plan.attemptId(), checksums).join();
    }
  }

  /** Waits until every agent of the attempt has its plan. */
  void awaitStart() {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofMinutes(1))
        .until(() -> plan.getAgents().stream().allMatch(this::hasPlan));
  }

  private boolean hasPlan(Endpoint agent) {
    return agents.apply(agent).listAttempts().join().stream()
        .anyMatch(
            listing -> listing.attemptId().equals(plan.attemptId()) && listing.plan() != null);
  }

  private void publishPhase(Phase phase, Invalidity abort) {
    agents
        .apply(getAgent())
        .publishProgress(
            plan.attemptId(),
            new AttemptProgress(phase, 0, 0, 0, 0, "", null, abort, null, 0, false))
        .join();
  }

  private Recording createRecording(long lostCount) {
    Outcomes outcomes = new Outcomes();
    outcomes.add(1, 1, FAULT_SEQUENCE, Outcome.ACKNOWLEDGED, "database-1");
    outcomes.add(1, FAULT_SEQUENCE + 1, WRITE_COUNT, Outcome.ACKNOWLEDGED, "database-2");
    IdentitySet present = new IdentitySet();
    present.add(1, 1, WRITE_COUNT - lostCount);
    RowScan rows = new RowScan(present, new IdentitySet(), List.of(), 0, present.getCardinality());
    TrialRecord trial =
        new TrialRecord(
            TrialRecord.FORMAT_VERSION,
            BuildInfo.getVersion(),
            plan.attemptId(),
            plan.labels(),
            plan.settings().fault().type(),
            plan.settings().seed(),
            Json.getMapper().valueToTree(plan.settings()),
            Map.of(),
            /* invalidity= */ null,
            new SealEvidence(1, List.of(), 2000, 0),
            /* faultEvidence= */ null,
            /* failover= */ null,
            /* load= */ null,
            /* logReadable= */ true,
            null,
            /* roundLogsComplete= */ false,
            null);
    List<Marker> markers =
        List.of(
            new Marker(1, Marker.WINDOW_STEP, 0, 0),
            new Marker(1, Marker.REFERENCE_STEP, FAULT_SEQUENCE, FAULT_SEQUENCE));
    return new Recording(
        trial.withObservations(createObservations()), List.of(), outcomes, markers, rows, rows);
  }

  /** Describes a failover from database-1 to database-2 under one write per second. */
  private static Observations createObservations() {
    LoadObservation fault = createLoad(FAULT_SEQUENCE, "database-1");
    LoadObservation promotion = createLoad(FAULT_SEQUENCE + 4, "database-2");
    LoadObservation end = createLoad(WRITE_COUNT, "database-2");
    StepObservation kill =
        ObservationFactory.createStep(
            Marker.REFERENCE_STEP,
            "signal",
            List.of("database-1"),
            List.of(),
            fault.millis(),
            fault.millis(),
            StepObservation.Status.APPLIED,
            "",
            List.of(StepEffect.ofProcess("database-1", 1)));
    return ObservationFactory.createObservations(
        List.of(
            new RoleObservation(0, "database-1", NodeRole.PRIMARY, 1, "first", null, false),
            RoleObservation.ofRole(fault.millis() + 1, "database-1", NodeRole.UNREACHABLE),
            new RoleObservation(
                promotion.millis(), "database-2", NodeRole.PRIMARY, 2, "second", null, false)),
        List.of(
            new RoundObservation(
                    List.of(kill),
                    true,
                    fault.millis(),
                    LoadObservation.ZERO,
                    fault,
                    promotion,
                    end,
                    new ReadObservation("database-2", end.millis(), end.millis()))
                .withSamples(SamplesBuilder.STEADY)),
        List.of(),
        List.of(),
        Stream.of("database-1", "database-2")
            .map(node -> new ServerObservation(node, "1.0", new TreeMap<>()))
            .toList(),
        List.of(),
        /* rateMeasured= */ false,
        end,
        null);
  }

  private static LoadObservation createLoad(long sequence, String primary) {
    return new LoadObservation(
        1000 * sequence, sequence, sequence, 0, 0, 0, Map.of(primary, sequence));
  }
}
