package org.lossmeter.simulation.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.lossmeter.common.Json;
import org.lossmeter.controller.port.LedgerPort;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.ledger.DecisionCompression;
import org.lossmeter.load.stream.ClientJournal;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** A ledger whose nodes act as one process. The ledger simulation checks the protocol behind it. */
public final class SimulatedLedger implements LedgerPort, Host {
  private final List<byte[]> storedBytes = new ArrayList<>();
  private final List<Long> resultNanos = new ArrayList<>();
  private final LongSupplier clockNanos;

  /** The host whose links carry the ledger's traffic. */
  static final String HOST = "ledger-1";

  private static final long LOSS_DETECTION_NANOS = 15_000 * Simulator.MILLISECOND;

  private record Entry(Outcome outcome, AckOrigin origin) {}

  private final Map<String, byte[]> decisions = new HashMap<>();
  private final Map<Integer, Entry> entryByWriteId = new TreeMap<>();
  private final List<Marker> markers = new ArrayList<>();
  private final List<Integer> issueOrder = new ArrayList<>();
  private final CompletableFuture<String> majorityLoss = new CompletableFuture<>();
  private final Simulator simulator;
  private final SimulatedProcess majority;
  private final long quorumTimeoutNanos;
  private long lastContactNanos;
  private boolean sealed;
  private boolean hasPastGap;

  public SimulatedLedger(Simulator simulator, Duration quorumTimeout) {
    clockNanos = simulator::getNowNanos;
    this.simulator = simulator;
    majority = new SimulatedProcess(simulator, 0);
    quorumTimeoutNanos = quorumTimeout.toNanos();
  }

  @Override
  public SimulatedProcess getProcess() {
    return majority;
  }

  /** A session retries without end, so a lost majority leaves its calls unanswered. */
  @Override
  public boolean hasPower() {
    return false;
  }

  /** Must run often. Each argument states what holds for a majority of the nodes. */
  void updateMajority(boolean alive, boolean inContact, boolean writable) {
    if (inContact) {
      lastContactNanos = simulator.getNowNanos();
    }
    if (!alive || simulator.getNowNanos() - lastContactNanos > quorumTimeoutNanos) {
      majority.kill();
      simulator.scheduleTask(
          LOSS_DETECTION_NANOS, () -> majorityLoss.complete("the ledger has no majority"));
    } else if (writable) {
      majority.removeSuspension(this);
    } else {
      majority.addSuspension(this);
    }
  }

  /**
   * Returns {@code client} with the report of a majority loss, which needs no reply of the
   * majority.
   */
  LedgerPort createSession(LedgerPort client, SimulatedProcess controller) {
    return new LedgerPort() {
      @Override
      public CompletableFuture<Map<String, byte[]>> recoverDecisions() {
        return client.recoverDecisions();
      }

      @Override
      public CompletableFuture<byte[]> decideValue(String key, byte[] proposal) {
        return client.decideValue(key, proposal);
      }

      @Override
      public CompletableFuture<SealEvidence> sealStreams() {
        return client.sealStreams();
      }

      @Override
      public CompletableFuture<Void> confirmMajority() {
        return client.confirmMajority();
      }

      @Override
      public CompletableFuture<String> awaitMajorityLoss() {
        return majorityLoss.thenApplyAsync(Function.identity(), controller::runTask);
      }
    };
  }

  /** The nodes have returned from a gap beyond the quorum timeout, and commit decisions again. */
  public void recordPastGap() {
    hasPastGap = true;
  }

  public Map<String, byte[]> getDecisions() {
    return decisions;
  }

  boolean isAcknowledged(int writeId) {
    return entryByWriteId.get(writeId).outcome() == Outcome.ACKNOWLEDGED;
  }

  /** Returns false after the seal or without a majority, when the write must not be sent. */
  boolean reserveWrite(int writeId) {
    if (!majority.isRunnable()) {
      return false;
    }
    recordOutcome(writeId, Outcome.UNCOVERED, ClientJournal.NO_ORIGIN);
    issueOrder.add(writeId);
    return !sealed;
  }

  /** Returns the write IDs in the order of their sends. A cursor is an index into them. */
  List<Integer> getIssueOrder() {
    return issueOrder;
  }

  void recordOutcome(int writeId, Outcome outcome, AckOrigin origin) {
    if (!sealed) {
      entryByWriteId.put(writeId, new Entry(outcome, origin));
    }
  }

  void recordMarker(Marker marker) {
    if (!sealed) {
      markers.add(marker);
    }
  }

  private byte[] acceptProposal(String key, byte[] proposal) {
    if (key.endsWith("/result")) {
      resultNanos.add(clockNanos.getAsLong());
    }
    return proposal;
  }

  /** Returns when the read of each finished round was decided. */
  List<Long> listResultNanos() {
    return resultNanos;
  }

  StoredRows storeBytes(byte[] bytes) {
    storedBytes.add(bytes);
    return new StoredRows("values", storedBytes.size() - 1, storedBytes.size());
  }

  byte[] loadBytes(StoredRows stored) {
    return storedBytes.get((int) stored.firstIndex());
  }

  private byte[] resolveLargeValue(byte[] entry) {
    JsonNode index = Json.fromBytes(entry, JsonNode.class).at("/location/first_index");
    return index.isNumber()
        ? DecisionCompression.decompressValue(storedBytes.get(index.asInt()))
        : entry;
  }

  boolean hasDecidedRead(String name) {
    return decisions.values().stream()
        .map(DecisionCompression::decompressValue)
        .map(this::resolveLargeValue)
        .anyMatch(value -> new String(value, StandardCharsets.UTF_8).contains('"' + name + '"'));
  }

  Outcomes replayOutcomes() {
    Outcomes outcomes = new Outcomes();
    entryByWriteId.forEach(
        (writeId, entry) -> {
          int sequence = Identities.getSequence(writeId);
          int clientId = Identities.getClientId(writeId);
          if (entry.outcome() == Outcome.ACKNOWLEDGED) {
            outcomes.addAcks(clientId, sequence, sequence, entry.origin());
          } else {
            outcomes.add(clientId, sequence, sequence, entry.outcome(), entry.origin().node());
          }
        });
    return outcomes;
  }

  List<Marker> listMarkers() {
    return List.copyOf(markers);
  }

  @Override
  public CompletableFuture<Map<String, byte[]>> recoverDecisions() {
    return CompletableFuture.supplyAsync(
        () -> new TreeMap<>(decisions), majority.isRunnable() ? Runnable::run : majority::runTask);
  }

  @Override
  public CompletableFuture<byte[]> decideValue(String key, byte[] proposal) {
    return CompletableFuture.supplyAsync(
        () -> decisions.computeIfAbsent(key, unused -> acceptProposal(key, proposal)),
        majority.isRunnable() ? Runnable::run : majority::runTask);
  }

  @Override
  public CompletableFuture<SealEvidence> sealStreams() {
    sealed = true;
    return CompletableFuture.completedFuture(new SealEvidence(1, List.of(), 2_000, 0));
  }

  @Override
  public CompletableFuture<Void> confirmMajority() {
    return hasPastGap
        ? new CompletableFuture<>()
        : CompletableFuture.runAsync(
            () -> {}, majority.isRunnable() ? Runnable::run : majority::runTask);
  }

  @Override
  public CompletableFuture<String> awaitMajorityLoss() {
    return majorityLoss;
  }
}
