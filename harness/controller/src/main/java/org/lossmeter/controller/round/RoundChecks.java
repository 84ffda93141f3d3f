package org.lossmeter.controller.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.VerifiedRows;

/** Tracks the rows that the finished rounds verified, which each later read must account for. */
final class RoundChecks {
  private final LedgerEvidence evidence;
  private final List<RoundReport> finishedRounds = new ArrayList<>();
  private VerifiedRows verifiedRows = VerifiedRows.createEmpty();
  private int verifiedRoundCount;

  RoundChecks(LedgerEvidence evidence) {
    this.evidence = evidence;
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

  /** Returns the rows that the finished rounds verified. */
  CompletableFuture<VerifiedRows> loadVerifiedRows() {
    int roundIndex = verifiedRoundCount;
    VerifiedRows earlier = verifiedRows;
    if (roundIndex == finishedRounds.size()) {
      return CompletableFuture.completedFuture(earlier);
    }
    RoundRead read = getSettledRead(roundIndex);
    return evidence
        .computeFromReads(
            List.of(read),
            (writes, rows) -> earlier.addRound(rows.get(0), evidence.findCut(writes, read)))
        .thenCompose(
            later -> {
              if (verifiedRoundCount == roundIndex) {
                verifiedRows = later;
                verifiedRoundCount++;
              }
              return loadVerifiedRows();
            });
  }

  /** Returns what the other nodes must have after the last finished round. */
  CompletableFuture<ExpectedRows> loadExpectedRows(ClientSlots slots) {
    int number = finishedRounds.size();
    RoundReport report = finishedRounds.get(number - 1);
    Optional<RoundRead> previousRead =
        number == 1 ? Optional.empty() : Optional.of(getSettledRead(number - 2));
    Optional<String> faultMarker =
        report
            .observation()
            .findReferenceStep()
            .map(step -> Marker.qualifyStep(number, step.name()));
    return loadVerifiedRows()
        .thenCompose(
            verified ->
                evidence.computeFromReads(
                    List.of(report.getLastRead()),
                    (writes, rows) -> {
                      IdentitySet cut = evidence.findCut(writes, report.getLastRead());
                      IdentitySet recent =
                          cut.subtract(
                              previousRead
                                  .map(read -> evidence.findCut(writes, read))
                                  .orElseGet(IdentitySet::new));
                      IdentitySet beforeFault =
                          faultMarker
                              .flatMap(marker -> evidence.findWritesBefore(writes, marker))
                              .orElseGet(IdentitySet::new);
                      return new SharedHistory(
                              slots,
                              verified.identities(),
                              recent,
                              beforeFault,
                              writes.selectOutcomes(recent),
                              listStepsUpToFault(report).stream()
                                  .map(step -> writes.listMarkers(Marker.qualifyStep(number, step)))
                                  .toList(),
                              SharedHistory.selectProbesAfterRead(
                                  slots, rows.get(0).state().valid(), cut))
                          .deriveExpectedRows();
                    }));
  }

  private static List<String> listStepsUpToFault(RoundReport report) {
    List<StepObservation> steps = report.observation().steps();
    int stepCount = report.observation().findReferenceStep().map(steps::indexOf).orElse(-1) + 1;
    return Stream.concat(
            Stream.of(Marker.WINDOW_STEP),
            steps.stream().limit(stepCount).map(StepObservation::name))
        .toList();
  }

  private RoundRead getSettledRead(int roundIndex) {
    return finishedRounds.get(roundIndex).getLastRead();
  }
}
