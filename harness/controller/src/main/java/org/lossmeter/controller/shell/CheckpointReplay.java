package org.lossmeter.controller.shell;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.lossmeter.control.FinalRows;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;

/**
 * Follows the workers' streams from checkpoint to checkpoint, to find a round's loss before the
 * seal. Thread-safe.
 */
final class CheckpointReplay {
  private final LedgerSession ledger;
  private final StreamReplay replay = new StreamReplay();
  private final Map<String, Long> entryCountByStream = new HashMap<>();

  CheckpointReplay(LedgerSession ledger) {
    this.ledger = ledger;
  }

  /** Blocks while it reads the entries after the previous checkpoints. */
  synchronized LossBounds countLoss(ReadRequest request, FinalRows rows) {
    for (Checkpoint checkpoint : request.checkpoints()) {
      String stream = checkpoint.stream();
      long firstIndex = entryCountByStream.getOrDefault(stream, 0L);
      if (firstIndex < checkpoint.entryCount()) {
        ledger
            .readCommitted(
                stream,
                firstIndex,
                checkpoint.entryCount(),
                entry -> replay.acceptEntry(stream, entry))
            .join();
        entryCountByStream.put(stream, checkpoint.entryCount());
      }
    }
    Function<Outcome, IdentitySet> absent =
        outcome ->
            replay
                .selectWrites(outcome, request.previousName(), request.name())
                .subtract(rows.state().valid());
    IdentitySet absentAcks = absent.apply(Outcome.ACKNOWLEDGED);
    return new LossBounds(
        absentAcks.subtract(rows.log().valid()).getCardinality(),
        absentAcks.getCardinality() + absent.apply(Outcome.UNCOVERED).getCardinality());
  }
}
