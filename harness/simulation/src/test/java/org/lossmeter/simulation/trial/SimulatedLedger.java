package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.port.LedgerPort;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.SealEvidence;

/** A ledger that keeps its majority. The ledger simulation checks the protocol behind it. */
final class SimulatedLedger implements LedgerPort {
  /** The host whose links carry the ledger's traffic. */
  static final String HOST = "ledger-1";

  private record Entry(Outcome outcome, String node) {}

  private final Map<String, byte[]> decisions = new HashMap<>();
  private final Map<Integer, Entry> entryByWriteId = new TreeMap<>();
  private final List<Marker> markers = new ArrayList<>();
  private final List<Integer> issueOrder = new ArrayList<>();
  private boolean sealed;

  /** Returns false after the seal, when the write must not be sent. */
  boolean reserveWrite(int writeId) {
    recordOutcome(writeId, Outcome.UNCOVERED, "");
    issueOrder.add(writeId);
    return !sealed;
  }

  /** Returns the write IDs in the order of their sends. A cursor is an index into them. */
  List<Integer> getIssueOrder() {
    return issueOrder;
  }

  void recordOutcome(int writeId, Outcome outcome, String node) {
    if (!sealed) {
      entryByWriteId.put(writeId, new Entry(outcome, node));
    }
  }

  void recordMarker(Marker marker) {
    if (!sealed) {
      markers.add(marker);
    }
  }

  Outcomes replayOutcomes() {
    Outcomes outcomes = new Outcomes();
    entryByWriteId.forEach(
        (writeId, entry) -> {
          int sequence = Identities.getSequence(writeId);
          outcomes.add(
              Identities.getClientId(writeId), sequence, sequence, entry.outcome(), entry.node());
        });
    return outcomes;
  }

  List<Marker> listMarkers() {
    return List.copyOf(markers);
  }

  @Override
  public CompletableFuture<Map<String, byte[]>> recoverDecisions() {
    return CompletableFuture.completedFuture(new TreeMap<>(decisions));
  }

  @Override
  public CompletableFuture<byte[]> decideValue(String key, byte[] proposal) {
    return CompletableFuture.completedFuture(decisions.computeIfAbsent(key, unused -> proposal));
  }

  @Override
  public CompletableFuture<SealEvidence> sealStreams() {
    sealed = true;
    return CompletableFuture.completedFuture(new SealEvidence(1, List.of(), 2_000, 0));
  }

  @Override
  public CompletableFuture<String> awaitMajorityLoss() {
    return new CompletableFuture<>();
  }
}
