package org.lossmeter.controller;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.lossmeter.common.Event;
import org.lossmeter.control.Phase;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.cluster.FinalRead;
import org.lossmeter.controller.cluster.PrimaryRead;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.controller.round.Round;
import org.lossmeter.controller.round.RoundRead;
import org.lossmeter.controller.round.RoundReport;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;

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
  private final List<RoundReport> rounds;
  private LoadObservation sealedLoad;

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
    this.rounds = load.rounds();
    this.sealedLoad = load.totalLoad();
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

  private CompletableFuture<PrimaryRead.Result<FinalRead>> readPrimary(SealEvidence seal) {
    metrics.endPhase("seal");
    context.progress().enterPhase(Phase.FINAL_READ, "reading the primary's state and log");
    RoundObservation lastRound = rounds.get(rounds.size() - 1).observation();
    PrimaryRead<FinalRead> finalRead =
        new PrimaryRead<>(
            context,
            Round.createSettleCondition(context, lastRound),
            lastRound.steps(),
            load.report()::harnessSteps,
            node -> FinalRead.readNode(context, ports.recording(), node));
    return ports
        .recording()
        .replayStreams(seal)
        .thenAccept(
            outcomes -> sealedLoad = context.workers().addSealedWrites(load.totalLoad(), outcomes))
        .thenCombine(
            finalRead
                .readPrimary()
                .thenCompose(read -> repeatAfterPause(finalRead, read, lastRound)),
            (unused, read) -> read);
  }

  /**
   * A paused machine can hold up the failover for longer than the read waits. Once it is back, the
   * failover tool gets its deadline again, unless that had passed before the pause.
   */
  private CompletableFuture<PrimaryRead.Result<FinalRead>> repeatAfterPause(
      PrimaryRead<FinalRead> finalRead,
      PrimaryRead.Result<FinalRead> read,
      RoundObservation round) {
    StepObservation first = round.findFirstInjection().orElse(null);
    if (read.failure() == null || first == null || context.plan().settings().mayFailMachines()) {
      return CompletableFuture.completedFuture(read);
    }
    Duration deadline = context.getFailoverSettings().deadline();
    long dueMillis =
        Objects.requireNonNullElseGet(round.effectsEndMillis(), context.clock()::getMillis)
            + deadline.toMillis();
    return context
        .processMonitor()
        .awaitRepliesOrLosses()
        .thenCompose(
            unused ->
                context.processMonitor().hasOnlyPausedBetween(first.startMillis(), dueMillis)
                    ? context
                        .monitor()
                        .waitUntil(deadline, () -> context.monitor().listPrimaries().size() == 1)
                        .thenCompose(found -> finalRead.readPrimary())
                    : CompletableFuture.completedFuture(read));
  }

  private CompletableFuture<String> storeFiles(
      SealEvidence seal, PrimaryRead.Result<FinalRead> read) {
    List<RoleObservation> roles = context.monitor().stopPolling();
    metrics.endPhase("final_read");
    context.progress().enterPhase(Phase.RECORDING, "storing the recording");
    CompletableFuture<List<Event>> events = context.events().readAllEvents();
    FinalReadCopies copies = new FinalReadCopies(context, ports.recording());
    CompletableFuture<Map<SegmentId, List<AgentPort>>> earlierCopies = copies.listEarlierCopies();
    return CompletableFuture.allOf(
            context.processMonitor().awaitRepliesOrLosses(), events, earlierCopies)
        .thenCompose(
            unused ->
                ports
                    .recording()
                    .writeRecording(
                        createRecord(seal, read, roles),
                        events.join(),
                        read.failure() == null,
                        listStoredReads()))
        .thenCompose(
            written ->
                CompletableFuture.allOf(
                        copies.publishAndCompare(written.recording(), earlierCopies.join()),
                        written.checksums().thenCompose(ports.recording()::stageRecording))
                    .thenCompose(unused -> written.checksums()));
  }

  private Map<String, StoredRows> listStoredReads() {
    return rounds.stream()
        .flatMap(round -> round.reads().stream())
        .collect(Collectors.toMap(RoundRead::getName, RoundRead::rows));
  }

  private TrialRecord createRecord(
      SealEvidence seal, PrimaryRead.Result<FinalRead> read, List<RoleObservation> roles) {
    FinalRead finalRead = Objects.requireNonNullElse(read.value(), new FinalRead(false, List.of()));
    TrialRecords records = new TrialRecords(context, setup.servers());
    Observations observations =
        records
            .createObservations(
                roles, rounds, load.report().harnessSteps(), sealedLoad, load.report().end())
            .withRounds(
                rounds.stream()
                    .map(round -> round.completeObservation(load.totalLoad(), read.read()))
                    .toList())
            .withFinalServers(context.serverChanges().mergeChanges(finalRead.servers()));
    Invalidity failure = read.failure();
    return records
        .createRecord(load.settings(), observations)
        .withSeal(seal)
        .withLogReadable(finalRead.logReadable())
        .withInvalidity(
            failure == null || observations.hasFaultBegun() ? failure : failure.markBeforeFault());
  }
}
