package org.lossmeter.load.stream;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.history.AckOrigin;

/**
 * The clients of one worker process, rebuilt from its own stream and its agent's release stream.
 * Inconsistent records cause an {@link IllegalArgumentException}. Thread-safe.
 */
public final class WorkerReplay {
  private final Int2ObjectHashMap<ClientReplay> clients = new Int2ObjectHashMap<>();
  private final Map<Integer, Long> markByClientId = new TreeMap<>();
  private final Outcomes recordedOutcomes = new Outcomes();
  private final IdentitySet retracted = new IdentitySet();
  private final IdentitySet formerRetracted = new IdentitySet();
  private final Markers markers = new Markers();
  private final Map<String, Integer> indexByStep = new HashMap<>();

  private boolean completed;

  /** Takes the next entry of the worker's own stream. */
  public synchronized void acceptWorkerEntry(byte[] entry) {
    EntryReader reader = new EntryReader(entry);
    while (reader.nextRecord()) {
      if (reader.getType() == RecordType.UNCOVERED) {
        acceptUncovered(reader);
        continue;
      }
      ClientReplay client = getUnreleasedClient(reader.getClientId());
      switch (reader.getType()) {
        case ACKNOWLEDGED -> client.addOutcomes(Outcome.ACKNOWLEDGED, reader.readNumber());
        case UNANSWERED -> client.addOutcomes(Outcome.UNANSWERED, reader.readNumber());
        case REJECTED -> client.addOutcomes(Outcome.REJECTED, reader.readNumber());
        case UNCOVERED -> throw new AssertionError("acceptUncovered takes this record");
        case RESERVE -> client.addReservation(reader.readNumber());
        case RELEASE -> client.releaseAfterDrain(reader.readNumber());
        case ORIGIN ->
            client.setOrigin(
                new AckOrigin(reader.readText(), reader.readText(), reader.readText()));
        case MARKER -> {
          String step = reader.readText();
          int stepIndex = indexByStep.computeIfAbsent(step, unused -> indexByStep.size());
          markers.addMarker(
              client.createMarker(stepIndex, step, reader.readNumber(), reader.readNumber()));
        }
      }
    }
  }

  private void acceptUncovered(EntryReader reader) {
    int clientId = reader.getClientId();
    long count = reader.readNumber();
    if (count > 0) {
      getUnreleasedClient(clientId).addOutcomes(Outcome.UNCOVERED, count);
      return;
    }
    long sequence = reader.readNumber();
    if (sequence > 0) {
      retracted.add(clientId, getUnreleasedClient(clientId).requireResolved(sequence), sequence);
    } else {
      long formerSequence = reader.readNumber();
      formerRetracted.add(clientId, formerSequence, formerSequence);
    }
  }

  private ClientReplay getUnreleasedClient(int clientId) {
    ClientReplay client = getClient(clientId);
    client.requireUnreleased();
    return client;
  }

  public synchronized boolean hasRetraction() {
    return !retracted.isEmpty() || !formerRetracted.isEmpty();
  }

  /** Applies this stream's retractions of earlier streams' writes to {@code outcomes}. */
  public synchronized void retractFormerOutcomes(Outcomes outcomes) {
    if (!formerRetracted.isEmpty()) {
      outcomes.retractOutcomes(formerRetracted);
    }
  }

  /** Takes the next entry of the agent's release stream. */
  public synchronized void acceptReleaseEntry(byte[] entry) {
    EntryReader reader = new EntryReader(entry);
    while (reader.nextRecord()) {
      if (reader.getType() != RecordType.RELEASE
          || markByClientId.put(reader.getClientId(), reader.readNumber()) != null) {
        throw new IllegalArgumentException(
            "client "
                + reader.getClientId()
                + " has an unexpected "
                + reader.getType()
                + " record in a release stream");
      }
    }
  }

  /** Adds every issued write to {@code outcomes}, and returns the IDs of this process's clients. */
  public synchronized Set<Integer> exportOutcomes(Outcomes outcomes) {
    if (!completed) {
      completeOutcomes();
      completed = true;
    }
    outcomes.addAll(recordedOutcomes);
    return new TreeSet<>(clients.keySet());
  }

  private void completeOutcomes() {
    findValidMarks().forEach((clientId, mark) -> getClient(clientId).releaseAbove(mark));
    for (ClientReplay client : clients.values()) {
      client.closeRun();
      client.exportUncovered(Long.MAX_VALUE, recordedOutcomes);
    }
    recordedOutcomes.retractOutcomes(retracted);
  }

  /** The marks come from one file, so one that the worker's stream contradicts voids them all. */
  private Map<Integer, Long> findValidMarks() {
    boolean valid = true;
    for (Map.Entry<Integer, Long> mark : markByClientId.entrySet()) {
      valid &= getClient(mark.getKey()).agreesWithRelease(mark.getValue());
    }
    return valid ? markByClientId : Map.of();
  }

  public synchronized void exportMarkers(Markers destination) {
    markers.streamMarkers().forEach(destination::addMarker);
  }

  public synchronized List<Marker> listMarkers(String step) {
    return List.copyOf(markers.decodeStep(step).values());
  }

  /** See {@link org.lossmeter.load.CommittedWrites#selectOutcomes}. */
  public synchronized Outcomes selectOutcomes(IdentitySet selection) {
    Map<Integer, Long> marks = findValidMarks();
    clients.values().forEach(ClientReplay::closeRun);
    Outcomes selected = recordedOutcomes.selectWrites(selection);
    clients.forEach(
        (clientId, client) ->
            client.exportUncovered(
                Math.min(
                    selection.getRanges(clientId).getMaximum(),
                    marks.getOrDefault(clientId, Long.MAX_VALUE)),
                selected));
    selected.retractOutcomes(retracted);
    return selected;
  }

  private ClientReplay getClient(int clientId) {
    return clients.computeIfAbsent(
        clientId, (int newId) -> new ClientReplay(newId, recordedOutcomes));
  }
}
