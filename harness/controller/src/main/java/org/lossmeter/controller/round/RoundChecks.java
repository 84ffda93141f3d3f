package org.lossmeter.controller.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  private RoundRead getSettledRead(int roundIndex) {
    return finishedRounds.get(roundIndex).getLastRead();
  }
}
