package org.lossmeter.load.stream;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;

/**
 * The clients of one worker process, rebuilt from its own stream and its agent's release stream.
 * Inconsistent records cause an {@link IllegalArgumentException}. Thread-safe.
 */
public final class WorkerReplay {
  private final Int2ObjectHashMap<ClientReplay> clients = new Int2ObjectHashMap<>();
  private final Map<Integer, Long> markByClientId = new TreeMap<>();
  private final Outcomes recordedOutcomes = new Outcomes();
  private final List<String> steps = new ArrayList<>();
  private final Map<String, Integer> indexByStep = new HashMap<>();

  private boolean completed;

  /** Takes the next entry of the worker's own stream. */
  public synchronized void acceptWorkerEntry(byte[] entry) {
    EntryReader reader = new EntryReader(entry);
    while (reader.nextRecord()) {
      ClientReplay client = getClient(reader.getClientId());
      client.requireUnreleased();
      switch (reader.getType()) {
        case ACKNOWLEDGED -> client.addOutcomes(Outcome.ACKNOWLEDGED, reader.readNumber());
        case UNANSWERED -> client.addOutcomes(Outcome.UNANSWERED, reader.readNumber());
        case REJECTED -> client.addOutcomes(Outcome.REJECTED, reader.readNumber());
        case UNCOVERED -> client.addOutcomes(Outcome.UNCOVERED, reader.readNumber());
        case RESERVE -> client.addReservation(reader.readNumber());
        case RELEASE -> client.releaseAfterDrain(reader.readNumber());
        case NODE -> client.setNode(reader.readText());
        case MARKER -> {
          int stepIndex = registerStep(reader.readText());
          client.addMarker(
              stepIndex, steps.get(stepIndex), reader.readNumber(), reader.readNumber());
        }
      }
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
    // The marks come from one file, so one that the worker's stream contradicts voids them all.
    boolean marksValid = true;
    for (Map.Entry<Integer, Long> mark : markByClientId.entrySet()) {
      marksValid &= getClient(mark.getKey()).agreesWithRelease(mark.getValue());
    }
    if (marksValid) {
      markByClientId.forEach((clientId, mark) -> getClient(clientId).releaseAbove(mark));
    }
    clients.values().forEach(ClientReplay::completeOutcomes);
  }

  public synchronized List<Marker> getMarkers() {
    return clients.values().stream().flatMap(ClientReplay::streamMarkers).toList();
  }

  /**
   * Returns the writes with {@code outcome} after the marker {@code startStep}, up to {@code
   * endStep}.
   */
  public synchronized IdentitySet selectWrites(
      Outcome outcome, @Nullable String startStep, String endStep) {
    IdentitySet interval = new IdentitySet();
    int startStepIndex = indexByStep.getOrDefault(startStep, -1);
    int endStepIndex = indexByStep.getOrDefault(endStep, -1);
    clients
        .values()
        .forEach(client -> client.exportInterval(startStepIndex, endStepIndex, interval));
    return recordedOutcomes.getIdentitiesByNode(outcome).values().stream()
        .map(interval::intersect)
        .reduce(new IdentitySet(), IdentitySet::union);
  }

  private int registerStep(String step) {
    int stepIndex = indexByStep.computeIfAbsent(step, unused -> steps.size());
    if (stepIndex == steps.size()) {
      steps.add(step);
    }
    return stepIndex;
  }

  private ClientReplay getClient(int clientId) {
    return clients.computeIfAbsent(
        clientId, (int newId) -> new ClientReplay(newId, recordedOutcomes));
  }
}
