package org.lossmeter.controller;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Event;
import org.lossmeter.common.Json;
import org.lossmeter.control.Phase;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.cluster.ClusterSetup;
import org.lossmeter.controller.cluster.FinalRead;
import org.lossmeter.controller.cluster.PrimaryRead;
import org.lossmeter.controller.port.ControllerPorts;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.controller.port.WrittenRecording;
import org.lossmeter.controller.round.Round;
import org.lossmeter.controller.round.RoundRead;
import org.lossmeter.controller.round.RoundReport;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.ManagerFailureRule;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.rules.trial.RepeatedFinalRead;
import org.lossmeter.rules.trial.VerdictRules;
import org.lossmeter.settings.AttemptPlan;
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
        .thenCombine(finalRead.readPrimary(), (unused, read) -> read);
  }

  private CompletableFuture<String> storeFiles(
      SealEvidence seal, PrimaryRead.Result<FinalRead> read) {
    List<RoleObservation> roles = context.monitor().stopPolling();
    metrics.endPhase("final_read");
    context.progress().enterPhase(Phase.RECORDING, "storing the recording");
    CompletableFuture<List<Event>> events = context.events().readAllEvents();
    CompletableFuture<RepeatedFinalRead> repetition = fetchEarlierLosses();
    return CompletableFuture.allOf(
            context.processWatch().awaitRepliesOrLosses(), events, repetition)
        .thenCompose(
            unused ->
                writeAndStage(
                    result -> createRecord(seal, result, roles, events.join()),
                    read,
                    events.join(),
                    repetition.join()));
  }

  private CompletableFuture<RepeatedFinalRead> fetchEarlierLosses() {
    CompletableFuture<List<RoundFindings>> published =
        context.log().getRecoveredMillis() > 0
            ? context.agents().listRoundFindings()
            : CompletableFuture.completedFuture(List.of());
    return published.thenApply(RepeatedFinalRead::selectLosses);
  }

  private CompletableFuture<String> writeAndStage(
      Function<PrimaryRead.Result<FinalRead>, TrialRecord> recordFactory,
      PrimaryRead.Result<FinalRead> read,
      List<Event> events,
      RepeatedFinalRead repetition) {
    TrialRecord trial = recordFactory.apply(read);
    Invalidity invalidity = VerdictRules.findInvalidity(trial).orElse(null);
    if (invalidity != null && !repetition.earlierLosses().isEmpty()) {
      trial = trial.withInvalidity(invalidity.withRoundFindings(repetition.earlierLosses()));
    }
    Map<String, StoredRows> reads =
        rounds.stream()
            .flatMap(round -> round.reads().stream())
            .collect(Collectors.toMap(RoundRead::getName, RoundRead::rows));
    return ports
        .recording()
        .writeRecording(trial, events, read.failure() == null, reads)
        .thenCompose(
            written ->
                publishAndStage(written, repetition)
                    .thenCompose(
                        losses ->
                            invalidity != null || repetition.isConfirmedBy(losses)
                                ? written.checksums()
                                : writeAndStage(
                                    recordFactory,
                                    PrimaryRead.Result.ofFailure(RepeatedFinalRead.SMALLER_LOSS),
                                    events,
                                    repetition)));
  }

  /**
   * Returns the final losses. They are published because this disk, the ledger or its machines can
   * still fail before the recording is committed.
   */
  private CompletableFuture<List<RoundFindings>> publishAndStage(
      WrittenRecording written, RepeatedFinalRead repetition) {
    CompletableFuture<List<RoundFindings>> losses =
        ports.recording().runComputation(() -> Reconciler.listFinalLosses(written.recording()));
    CompletableFuture<Void> published =
        losses
            .thenApply(repetition::selectPublishable)
            .thenCompose(
                selected ->
                    Futures.awaitAll(selected.stream().map(context.agents()::recordRoundFindings)));
    return CompletableFuture.allOf(
            published, written.checksums().thenCompose(ports.recording()::stageRecording))
        .thenCompose(unused -> losses);
  }

  private TrialRecord createRecord(
      SealEvidence seal,
      PrimaryRead.Result<FinalRead> read,
      List<RoleObservation> roles,
      List<Event> events) {
    AttemptPlan plan = context.plan();
    TrialSettings settings = load.settings();
    FinalRead finalRead = Objects.requireNonNullElse(read.value(), new FinalRead(false, List.of()));
    Observations observations =
        new Observations(
            roles,
            rounds.stream()
                .map(round -> round.completeObservation(load.totalLoad(), read.read()))
                .toList(),
            load.report().harnessSteps(),
            Stream.concat(
                    rounds.stream().flatMap(round -> round.unplannedFaults().stream()),
                    context.processWatch().listFaults().stream())
                .toList(),
            setup.servers(),
            context.serverChanges().mergeChanges(finalRead.servers()),
            plan.settings().load().autoRate(),
            sealedLoad,
            load.report().end().earlyEnd(),
            settings.createProcessGraph(),
            load.report().end().interrupted(),
            load.report().end().failure());
    TrialRecord trial =
        EvidenceSummaries.addObservations(
            new TrialRecord(
                TrialRecord.FORMAT_VERSION,
                BuildInfo.getVersion(),
                plan.attemptId(),
                plan.labels(),
                settings.fault().type(),
                settings.seed(),
                Json.getMapper().valueToTree(settings),
                context.describePlacement(),
                null,
                seal,
                null,
                null,
                null,
                finalRead.logReadable(),
                null,
                null),
            observations);
    Invalidity failure = read.failure();
    if (failure == null) {
      return trial;
    }
    Invalidity attributed =
        ManagerFailureRule.attributeFailure(
            HarnessFailureRules.attributeReadFailure(
                trial, observations.hasFaultBegun() ? failure : failure.markBeforeFault()),
            events);
    return trial.withInvalidity(HarnessFailureRules.of(trial).addDisturbedRounds(attributed));
  }
}
