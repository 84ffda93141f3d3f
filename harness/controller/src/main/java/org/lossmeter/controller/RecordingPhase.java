package org.lossmeter.controller;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.control.Phase;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.cluster.FinalRead;
import org.lossmeter.controller.cluster.PrimaryRead;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.controller.port.WrittenRecording;
import org.lossmeter.controller.round.Round;
import org.lossmeter.controller.round.RoundRead;
import org.lossmeter.controller.round.RoundReport;
import org.lossmeter.controller.round.RoundSequence;
import org.lossmeter.controller.round.RoundSequence.FinalReadFailure;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.rules.trial.EarlyEndRules;
import org.lossmeter.rules.trial.HarnessFailureRules;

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
  private final RoundSequence sequence;
  private final List<RoundReport> rounds;
  private final FinalReadCopies copies;
  private LoadObservation sealedLoad;

  RecordingPhase(
      TrialContext context,
      ControllerPorts ports,
      MetricsRecorder metrics,
      ClusterSetup.Result setup,
      LoadPhase.Result load,
      RoundSequence sequence) {
    this.sequence = sequence;
    this.context = context;
    this.ports = ports;
    this.metrics = metrics;
    this.setup = setup;
    this.load = load;
    this.rounds = load.rounds();
    this.sealedLoad = load.totalLoad();
    this.copies = new FinalReadCopies(context, ports.recording());
  }

  /** See {@link FinalReadCopies#hasUnstoredFindings}. */
  CompletableFuture<Boolean> hasUnstoredFindings() {
    return copies.hasUnstoredFindings();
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
    Supplier<CompletableFuture<PrimaryRead.Result<FinalRead>>> finalRead =
        () ->
            new PrimaryRead<>(
                    context,
                    Round.createSettleCondition(context, lastRound),
                    lastRound.steps(),
                    load.report()::harnessSteps,
                    node -> FinalRead.readNode(context, ports.recording(), node))
                .readPrimary();
    return ports
        .recording()
        .replayStreams(seal)
        .thenAccept(
            outcomes -> sealedLoad = context.workers().addSealedWrites(load.totalLoad(), outcomes))
        .thenCombine(readOrAdoptFailure(finalRead, lastRound), (unused, read) -> read);
  }

  /** A replacement controller does not repeat a read that the database has failed. */
  private CompletableFuture<PrimaryRead.Result<FinalRead>> readOrAdoptFailure(
      Supplier<CompletableFuture<PrimaryRead.Result<FinalRead>>> finalRead,
      RoundObservation round) {
    FinalReadFailure recovered = sequence.findFinalReadFailure().orElse(null);
    if (recovered != null) {
      return CompletableFuture.completedFuture(
          PrimaryRead.Result.ofFailure(recovered.invalidity()));
    }
    long startMillis = context.clock().getMillis();
    return context
        .machines()
        .repeatIfInterrupted(finalRead, read -> read.failure() == null)
        .thenCompose(
            read -> {
              Invalidity failure = read.failure();
              if (failure == null || !isFailureOfDatabase(failure, round)) {
                return CompletableFuture.completedFuture(read);
              }
              RoundsFailure operation =
                  new RoundsFailure(
                      EarlyEndRules.classifyRead(failure, /* scanStarted= */ true),
                      startMillis,
                      context.clock().getMillis());
              return sequence
                  .recordFinalFailure(load.report().end(), new FinalReadFailure(failure, operation))
                  .thenApply(decided -> PrimaryRead.Result.ofFailure(decided.invalidity()));
            });
  }

  private boolean isFailureOfDatabase(Invalidity failure, RoundObservation round) {
    return sequence.hasFaultBegun()
        && context.machines().listFailures().isEmpty()
        && !HarnessFailureRules.isExplainedByStep(round, failure);
  }

  /** The rules would attribute the failed read to a machine that did not cause it. */
  private RoundSequence.End describeEnd() {
    RoundSequence.End end = load.report().end();
    return sequence
        .findFinalReadFailure()
        .filter(failure -> context.machines().hasFailedBetween(Long.MIN_VALUE, Long.MAX_VALUE))
        .map(failure -> failure.addTo(end))
        .orElse(end);
  }

  private CompletableFuture<String> storeFiles(
      SealEvidence seal, PrimaryRead.Result<FinalRead> read) {
    List<RoleObservation> roles = context.monitor().stopPolling();
    metrics.endPhase("final_read");
    context.progress().enterPhase(Phase.RECORDING, "storing the recording");
    CompletableFuture<List<Event>> events = context.events().readAllEvents();

    CompletableFuture<Map<SegmentId, List<AgentPort>>> earlierCopies = copies.listEarlierCopies();
    return CompletableFuture.allOf(
            context.processMonitor().awaitRepliesOrLosses(), events, earlierCopies)
        .thenCompose(unused -> writeRecording(createRecord(seal, read, roles), events.join()))
        .thenCompose(
            written ->
                CompletableFuture.allOf(
                        copies.publishAndCompare(written.recording(), earlierCopies.join()),
                        written.checksums().thenCompose(ports.recording()::stageRecording))
                    .thenCompose(unused -> written.checksums()));
  }

  private CompletableFuture<WrittenRecording> writeRecording(
      TrialRecord trial, List<Event> events) {
    List<Event> deadlineEvents =
        sequence.listDeadlineEvents(Objects.requireNonNull(trial.observations()).rounds());
    return ports
        .recording()
        .writeRecording(
            trial,
            Stream.concat(events.stream(), deadlineEvents.stream()).toList(),
            trial.invalidity() == null,
            listStoredReads());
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
                roles, rounds, load.report().harnessSteps(), sealedLoad, describeEnd())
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
