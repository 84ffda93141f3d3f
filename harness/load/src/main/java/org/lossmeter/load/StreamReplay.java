package org.lossmeter.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.load.stream.StreamNames;
import org.lossmeter.load.stream.WorkerReplay;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcomes;

/**
 * Turns the workers' ledger streams into outcomes and markers. The result does not depend on the
 * order of the streams. The outcomes take at most a few bits per write.
 *
 * <p>Different streams may be fed from different threads. Malformed or inconsistent streams cause
 * an {@link IllegalArgumentException}, and no result can be built afterwards.
 */
public final class StreamReplay implements CommittedWrites {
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
    workers.values().forEach(worker -> worker.retractFormerOutcomes(outcomes));
    return outcomes;
  }

  @Override
  public Markers buildMarkers() {
    requireConsistency();
    Markers markers = new Markers();
    workers.values().forEach(worker -> worker.exportMarkers(markers));
    return markers;
  }

  @Override
  public List<Marker> listMarkers(String step) {
    requireConsistency();
    return workers.values().stream().flatMap(worker -> worker.listMarkers(step).stream()).toList();
  }

  @Override
  public Outcomes selectOutcomes(IdentitySet selection) {
    requireConsistency();
    Outcomes outcomes = new Outcomes();
    workers.values().forEach(worker -> outcomes.addAll(worker.selectOutcomes(selection)));
    workers.values().forEach(worker -> worker.retractFormerOutcomes(outcomes));
    return outcomes;
  }

  /** Returns the names of the workers' streams that have retracted an outcome, in order. */
  public List<String> listRetractingStreams() {
    requireConsistency();
    return workers.keySet().stream()
        .filter(stream -> getWorker(stream).hasRetraction())
        .sorted()
        .toList();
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
