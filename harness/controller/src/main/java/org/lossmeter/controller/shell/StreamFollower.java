package org.lossmeter.controller.shell;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.load.stream.StreamNames;

/** Replays the workers' streams from checkpoint to checkpoint, before the seal. Thread-safe. */
final class StreamFollower {
  private final LedgerSession ledger;
  private final StreamReplay replay = new StreamReplay();
  private final Map<String, Long> entryCountByStream = new HashMap<>();

  StreamFollower(LedgerSession ledger) {
    this.ledger = ledger;
  }

  /** Blocks while it reads the new entries up to {@code checkpoints}, and those of dead workers. */
  synchronized CommittedWrites replayThrough(List<Checkpoint> checkpoints) {
    Set<String> endedStreams = new HashSet<>();
    for (Checkpoint checkpoint : checkpoints) {
      replayStream(checkpoint.stream(), checkpoint.entryCount());
      endedStreams.addAll(StreamNames.listEarlierStreams(checkpoint.stream()));
    }
    if (!endedStreams.isEmpty()) {
      ledger.measureEndedStreams(endedStreams::contains).join().forEach(this::replayStream);
    }
    return replay;
  }

  private void replayStream(String stream, long entryCount) {
    long firstIndex = entryCountByStream.getOrDefault(stream, 0L);
    if (firstIndex < entryCount) {
      ledger
          .readCommitted(stream, firstIndex, entryCount, entry -> replay.acceptEntry(stream, entry))
          .join();
      entryCountByStream.put(stream, entryCount);
    }
  }
}
