package org.lossmeter.controller.round;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.rules.trial.Cuts;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.rules.trial.VerifiedRows;
import org.lossmeter.settings.TrialSettings;

/**
 * Gives the checker what it needs to judge a round while the load runs: the round's own writes and
 * reads, and the rows that the earlier rounds verified.
 */
final class RoundChecks {
  private final TrialContext context;
  private final RecordingPort recording;
  private final int slotCount;
  private final List<RoundReport> finishedRounds = new ArrayList<>();
  private VerifiedRows verifiedRows = VerifiedRows.createEmpty();
  private int verifiedRoundCount;

  RoundChecks(TrialContext context, RecordingPort recording) {
    this.context = context;
    this.recording = recording;
    this.slotCount = context.plan().settings().load().clients();
  }

  void finishRound(RoundReport report) {
    finishedRounds.add(report);
  }

  int countFinishedRounds() {
    return finishedRounds.size();
  }

  /** Returns the read that ended the last finished round. */
  Optional<RoundRead> findPreviousRead() {
    return finishedRounds.isEmpty()
        ? Optional.empty()
        : Optional.of(getSettledRead(finishedRounds.size() - 1));
  }

  /** Returns the rows that the finished rounds verified, which {@code checkpoints} follow. */
  CompletableFuture<VerifiedRows> loadVerifiedRows(List<Checkpoint> checkpoints) {
    int roundIndex = verifiedRoundCount;
    VerifiedRows earlier = verifiedRows;
    if (roundIndex == finishedRounds.size()) {
      return CompletableFuture.completedFuture(earlier);
    }
    RoundRead read = getSettledRead(roundIndex);
    return computeFromLedger(
            checkpoints,
            List.of(read),
            (writes, rows) -> earlier.addRound(rows.get(0), findCut(writes, read.getName())))
        .thenCompose(
            later -> {
              if (verifiedRoundCount == roundIndex) {
                verifiedRows = later;
                verifiedRoundCount++;
              }
              return loadVerifiedRows(checkpoints);
            });
  }

  /**
   * Leaves what {@code reads} found in the current {@code round} with the agents, in case the
   * attempt ends without a recording.
   */
  CompletableFuture<?> publishFindings(
      RoundObservation round, List<RoundRead> reads, List<Checkpoint> checkpoints) {
    int number = finishedRounds.size() + 1;
    TrialRecord trial = createRecord(round);
    List<RoundRead> comparedReads =
        Stream.concat(findPreviousRead().stream(), reads.stream()).toList();
    return computeFromLedger(
            checkpoints,
            comparedReads,
            (writes, rows) ->
                Reconciler.listRoundFindings(
                    selectRound(trial, number, comparedReads, rows, writes)))
        .thenCompose(
            findings ->
                Futures.awaitAll(
                    findings.stream()
                        .filter(found -> found.number() == number)
                        .map(context.agents()::recordRoundFindings)));
  }

  /**
   * Returns a recording that holds only the writes, markers and rows that round {@code number} is
   * judged by, so that its check takes no longer than the first round's.
   */
  private Recording selectRound(
      TrialRecord trial,
      int number,
      List<RoundRead> reads,
      List<ReadRows> rows,
      CommittedWrites writes) {
    IdentitySet cut =
        IdentitySet.unionAll(reads.stream().map(read -> findCut(writes, read.getName())).toList());
    IdentitySet selection =
        number == 1 ? cut : cut.subtract(findCut(writes, reads.get(0).getName()));
    Map<String, ReadRows> rowsByRead = new HashMap<>();
    for (int index = 0; index < reads.size(); index++) {
      rowsByRead.put(reads.get(index).getName(), rows.get(index).selectRows(cut));
      selection = selection.union(rows.get(index).missing());
    }
    Stream<String> steps =
        Objects.requireNonNull(trial.observations()).getRound(number).steps().stream()
            .map(step -> Marker.qualifyStep(number, step.name()));
    List<Marker> markers =
        Stream.concat(steps, rowsByRead.keySet().stream())
            .flatMap(name -> writes.listMarkers(name).stream())
            .toList();
    return new Recording(
            trial,
            List.of(),
            writes.selectOutcomes(selection),
            markers,
            RowScan.empty(),
            RowScan.empty())
        .withReads(rowsByRead);
  }

  /** The record of an attempt that is not sealed yet has no final read. */
  private TrialRecord createRecord(RoundObservation round) {
    TrialSettings settings = context.plan().settings();
    Observations observations =
        new Observations(
            context.monitor().listObservations(),
            Stream.concat(finishedRounds.stream().map(RoundReport::observation), Stream.of(round))
                .toList(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            false,
            LoadObservation.ZERO,
            null,
            settings.createProcessGraph(),
            false,
            null);
    return new TrialRecord(
        TrialRecord.FORMAT_VERSION,
        "",
        context.plan().attemptId(),
        Map.of(),
        settings.fault().type(),
        settings.seed(),
        Json.getMapper().valueToTree(settings),
        Map.of(),
        /* invalidity= */ null,
        /* seal= */ null,
        null,
        null,
        null,
        /* logReadable= */ false,
        null,
        observations);
  }

  private <T> CompletableFuture<T> computeFromLedger(
      List<Checkpoint> checkpoints,
      List<RoundRead> reads,
      BiFunction<CommittedWrites, List<ReadRows>, T> computation) {
    return recording
        .replayCommitted(checkpoints)
        .thenCombine(
            Futures.collectResults(
                reads.stream().map(read -> recording.loadRows(read.rows())).toList()),
            (writes, rows) -> recording.runComputation(() -> computation.apply(writes, rows)))
        .thenCompose(Function.identity());
  }

  private IdentitySet findCut(CommittedWrites writes, String readName) {
    return Cuts.findCut(
            writes.listMarkers(readName).stream()
                .collect(Collectors.toMap(Marker::clientId, Function.identity())),
            slotCount)
        .orElseThrow(() -> new IllegalStateException("the ledger lacks a marker of " + readName));
  }

  private RoundRead getSettledRead(int roundIndex) {
    List<RoundRead> reads = finishedRounds.get(roundIndex).reads();
    return reads.get(reads.size() - 1);
  }
}
