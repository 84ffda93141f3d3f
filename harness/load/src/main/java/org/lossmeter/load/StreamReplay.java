package org.lossmeter.load;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.load.stream.StreamNames;
import org.lossmeter.load.stream.WorkerReplay;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;

/**
 * Turns the workers' ledger streams into outcomes and markers. The result does not depend on the
 * order of the streams. The outcomes take at most a few bits per write.
 *
 * <p>Different streams may be fed from different threads. Malformed or inconsistent streams cause
 * an {@link IllegalArgumentException}, and no result can be built afterwards.
 */
public final class StreamReplay {
  private final Map<String, WorkerReplay> workers = new ConcurrentHashMap<>();
  private volatile @Nullable IllegalArgumentException failure;

  /** Takes the next entry of {@code stream}. */
  public void acceptEntry(String stream, byte[] entry) {
    try {
      if (stream.startsWith(StreamNames.RELEASE_PREFIX)) {
        getWorker(stream.substring(StreamNames.RELEASE_PREFIX.length())).acceptReleaseEntry(entry);
      } else {
        getWorker(stream).acceptWorkerEntry(entry);
      }
    } catch (IllegalArgumentException | ArithmeticException e) {
      failure = new IllegalArgumentException("ledger stream " + stream + ": " + e.getMessage(), e);
    }
    requireConsistency();
  }

  /** Returns the outcome of every issued write, once all entries have been accepted. */
  public Outcomes buildOutcomes() {
    requireConsistency();
    Outcomes outcomes = new Outcomes();
    Map<Integer, String> streamByClientId = new HashMap<>();
    workers.forEach(
        (stream, worker) -> {
          for (int clientId : worker.exportOutcomes(outcomes)) {
            String otherStream = streamByClientId.put(clientId, stream);
            if (otherStream != null) {
              throw new IllegalArgumentException(
                  "client "
                      + clientId
                      + " appears in the ledger streams "
                      + otherStream
                      + " and "
                      + stream);
            }
          }
        });
    return outcomes;
  }

  /** Returns the markers by client ID, and each client's in the order of the steps. */
  public List<Marker> buildMarkers() {
    requireConsistency();
    return workers.values().stream()
        .flatMap(worker -> worker.getMarkers().stream())
        .sorted(Comparator.comparingInt(Marker::clientId))
        .toList();
  }

  /**
   * Returns the writes with {@code outcome} after the marker {@code startStep}, up to {@code
   * endStep}. More entries may follow. A client without the second marker is left out.
   */
  public IdentitySet selectWrites(Outcome outcome, @Nullable String startStep, String endStep) {
    requireConsistency();
    return workers.values().stream()
        .map(worker -> worker.selectWrites(outcome, startStep, endStep))
        .reduce(new IdentitySet(), IdentitySet::union);
  }

  private WorkerReplay getWorker(String stream) {
    return workers.computeIfAbsent(stream, unused -> new WorkerReplay());
  }

  private void requireConsistency() {
    IllegalArgumentException currentFailure = failure;
    if (currentFailure != null) {
      throw currentFailure;
    }
  }
}
