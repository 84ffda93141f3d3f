package org.lossmeter.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.common.Json;
import org.lossmeter.control.Phase;
import org.lossmeter.controller.agents.ProcessReport;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.cluster.FinalRead;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.controller.round.Round;
import org.lossmeter.controller.round.RoundReport;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.rules.trial.EvidenceSummaries;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.TrialSettings;

/**
 * Seals the ledger, reads the primary and stages the recording. The sealed outcomes are recorded
 * even if the read fails.
 */
final class RecordingPhase {
  private final TrialContext context;
  private final ControllerPorts ports;
  private final MetricsRecorder metrics;
  private final ClusterSetup.Result setup;
  private final LoadPhase.Result load;
  private final RoundReport round;

  RecordingPhase(
      TrialContext context,
      ControllerPorts ports,
      MetricsRecorder metrics,
      ClusterSetup.Result setup,
      LoadPhase.Result load) {
    this.context = context;
    this.ports = ports;
    this.metrics = metrics;
    this.setup = setup;
    this.load = load;
    this.round = load.report().round();
  }

  /** Returns the checksums of the staged recording. */
  CompletableFuture<String> stageRecording() {
    context.progress().enterPhase(Phase.SEAL, "sealing the ledger");
    return context
        .agents()
        .finishWorkers()
        .thenCompose(unused -> ports.ledger().sealStreams())
        .thenCompose(seal -> readPrimary(seal).thenCompose(read -> storeFiles(seal, read)));
  }

  private CompletableFuture<FinalRead.Result> readPrimary(SealEvidence seal) {
    metrics.endPhase("seal");
    context.progress().enterPhase(Phase.FINAL_READ, "reading the primary's state and log");
    FinalRead finalRead =
        new FinalRead(
            context, ports.recording(), Round.createSettleCondition(context, round.observation()));
    return ports
        .recording()
        .replayStreams(seal)
        .thenCombine(finalRead.readPrimary(), (unused, read) -> read);
  }

  private CompletableFuture<String> storeFiles(SealEvidence seal, FinalRead.Result read) {
    List<RoleObservation> roles = context.monitor().stopPolling();
    metrics.endPhase("final_read");
    context.progress().enterPhase(Phase.RECORDING, "storing the recording");
    CompletableFuture<List<Event>> events = context.agents().readEvents();
    return context
        .requestProcessReport()
        .thenApply(processes -> createRecord(seal, read, roles, processes))
        .thenCompose(
            trial ->
                events.thenCompose(
                    recorded ->
                        ports.recording().stageRecording(trial, recorded, read.failure() == null)));
  }

  private TrialRecord createRecord(
      SealEvidence seal,
      FinalRead.Result read,
      List<RoleObservation> roles,
      ProcessReport processes) {
    AttemptPlan plan = context.plan();
    TrialSettings settings = load.settings();
    Observations observations =
        new Observations(
            roles,
            List.of(round.completeObservation(load.totalLoad(), read.read())),
            load.report().harnessSteps(),
            Stream.concat(
                    round.unplannedFaults().stream(),
                    processes.findUnplannedFaults(round.observation().steps()).stream())
                .toList(),
            setup.servers(),
            read.servers(),
            plan.settings().load().autoRate(),
            load.totalLoad());
    Invalidity failure =
        read.failure() == null ? null : attributeFailure(read.failure(), processes);
    return EvidenceSummaries.addObservations(
        new TrialRecord(
            TrialRecord.FORMAT_VERSION,
            BuildInfo.getVersion(),
            plan.attemptId(),
            plan.labels(),
            settings.fault().type(),
            settings.seed(),
            Json.getMapper().valueToTree(settings),
            plan.processes().stream()
                .collect(
                    Collectors.toMap(ProcessPlan::name, process -> process.agent().toString())),
            failure == null || observations.hasFaultBegun() ? failure : failure.markBeforeFault(),
            seal,
            null,
            null,
            null,
            read.logReadable()),
        observations);
  }

  /**
   * No rerun cancels {@code no_primary}, so a lost machine must not be blamed on the database. A
   * machine whose node still replies is not lost.
   */
  private Invalidity attributeFailure(Invalidity failure, ProcessReport processes) {
    List<String> lostProcesses =
        new ArrayList<>(processes.findLostProcesses(round.observation().steps()));
    for (NodeStatus status : context.monitor().listStatuses()) {
      Endpoint machine = context.plan().getProcess(status.node()).agent();
      lostProcesses.removeIf(process -> context.plan().getProcess(process).agent().equals(machine));
    }
    if (failure.reason() != Reason.NO_PRIMARY || lostProcesses.isEmpty()) {
      return failure;
    }
    return new Invalidity(
            Reason.HARNESS_FAILED,
            "the machines of " + lostProcesses + " were lost, and " + failure.detail())
        .withCause(Invalidity.Cause.AGENT_LOST);
  }
}
