package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.control.BoundStep;
import org.lossmeter.recording.Marker;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * What really happened in a trial. It is recorded where it happens, at the clients, nodes and
 * agents, and uses nothing that the controller observed.
 */
final class GroundTruth {
  /** A node became writable at {@code startNanos}, with {@code inheritedWriteIds}. */
  record Promotion(String node, long term, long startNanos, Set<Integer> inheritedWriteIds) {
    @Override
    public String toString() {
      return node + " in term " + term + " at " + startNanos / Simulator.MILLISECOND + " ms";
    }
  }

  /** A success reply of {@code primary} that a client has read. */
  record Ack(int writeId, long sendNanos, Promotion primary) {}

  /**
   * The acks that one of {@code primaries} lacked at a round's last read, or when the trial had
   * ended.
   */
  record RoundEnd(long nanos, List<Promotion> primaries, Set<Integer> missingWriteIds) {}

  /** The hidden rows that a primary lacked at the read {@code readName}. */
  private record HiddenRows(String readName, long nanos, List<Integer> writeIds) {}

  private static final long MAX_IDLE_MILLIS = 500;

  private final Simulator simulator;
  private final SimulatedLedger ledger;
  private final List<FaultStep> faultSteps;
  private final List<Ack> acks = new ArrayList<>();
  private final Map<Object, Promotion> promotions = new LinkedHashMap<>();

  private final List<Long> disruptionNanos = new ArrayList<>();
  private final Map<FaultStep, Long> reversalNanos = new LinkedHashMap<>();
  private final List<Long> offerNanos = new ArrayList<>();
  private final List<Long> referenceStepNanos = new ArrayList<>();
  private final Set<String> stalledNodes = new HashSet<>();
  private final Map<String, Long> stallEndNanos = new TreeMap<>();
  private final List<RoundEnd> roundEnds = new ArrayList<>();
  private final TreeSet<Long> restoreNanos = new TreeSet<>();
  private final Map<String, Set<Integer>> stateByRead = new TreeMap<>();
  private final Set<Integer> missingAtReads = new HashSet<>();
  private final List<HiddenRows> hiddenAtReads = new ArrayList<>();
  private final Map<Integer, Set<Integer>> stateByCursor = new TreeMap<>();
  private RoundEnd finalRead;
  private RoundEnd endAtLastRead;
  private final Set<Integer> hiddenWriteIds = new HashSet<>();

  private int writtenRecordingCount;
  private boolean roundOpen;

  private boolean firstStepPending;
  private long loadStartNanos = Long.MAX_VALUE;

  GroundTruth(Simulator simulator, SimulatedLedger ledger, List<FaultStep> faultSteps) {
    this.ledger = ledger;
    this.simulator = simulator;
    this.faultSteps = faultSteps;
  }

  /** Must run after every event. */
  void observeNode(SimulatedServer node) {
    if (node.isPrimary() && getPromotion(node) == null) {
      promotions.put(
          node.getRoleIdentity(),
          new Promotion(
              node.getName(),
              node.getStatus().term(),
              simulator.getNowNanos(),
              node.readInheritedIds()));
    }
  }

  void recordAck(Ack ack) {
    acks.add(ack);
  }

  void recordRoundStart() {
    roundOpen = true;
    firstStepPending = true;
  }

  /** A pause within the tolerated idle time counts as the start of a step that is under way. */
  void recordMachineFailure(MachineFailure failure) {
    if (firstStepPending && failure.isPause() && failure.durationMillis() <= MAX_IDLE_MILLIS) {
      recordDisruption();
    }
  }

  void recordHiddenRows(Set<Integer> writeIds) {
    hiddenWriteIds.addAll(writeIds);
  }

  /** Must run before each part of a restore changes a node. The round has ended at its read. */
  void recordRestore() {
    restoreNanos.add(simulator.getNowNanos());

    firstStepPending = false;
    if (roundOpen) {
      roundOpen = false;
      roundEnds.add(endAtLastRead);
    }
  }

  /** A worker sent a write, or had no connection for it. */
  void recordOffer() {
    offerNanos.add(simulator.getNowNanos());
  }

  long countOffers(long afterNanos, long untilNanos) {
    return offerNanos.stream().filter(nanos -> nanos > afterNanos && nanos <= untilNanos).count();
  }

  /** Returns when a step {@code fault} reached a target. */
  List<Long> getReferenceStepNanos() {
    return referenceStepNanos;
  }

  RoundEnd observeEnd(List<? extends SimulatedServer> primaries) {
    Set<Integer> missingIds = new HashSet<>();
    for (SimulatedServer primary : primaries) {
      Set<Integer> state = primary.readStateIds();
      acks.stream().map(Ack::writeId).filter(id -> !state.contains(id)).forEach(missingIds::add);
    }
    return new RoundEnd(
        simulator.getNowNanos(), primaries.stream().map(this::getPromotion).toList(), missingIds);
  }

  /**
   * A primary that resumed an old term may be fenced after the trial, and leave no primary at all.
   */
  void recordFinalRead(List<? extends SimulatedServer> primaries) {
    finalRead = observeEnd(primaries);
  }

  /** Keeps the writes that were in the node's state at every attempt of the read {@code name}. */
  void recordRead(String name, SimulatedServer node, List<? extends SimulatedServer> primaries) {
    endAtLastRead = observeEnd(primaries.isEmpty() ? List.of(node) : primaries);
    Set<Integer> state = node.readStateIds();
    List<Integer> missingIds = hiddenWriteIds.stream().filter(id -> !state.contains(id)).toList();
    missingAtReads.addAll(missingIds);
    if (!missingIds.isEmpty()) {
      hiddenAtReads.add(new HiddenRows(name, simulator.getNowNanos(), missingIds));
    }
    stateByRead.computeIfAbsent(name, unused -> new HashSet<>(state)).retainAll(state);
  }

  void recordCursor(int cursor, SimulatedServer primary) {
    stateByCursor.put(cursor, primary.isRunning() ? primary.readStateIds() : Set.of());
  }

  /** A read may skip only these rows, because any other would hide a missing row in its count. */
  Set<Integer> getStateAtCursor(int cursor) {
    return stateByCursor.getOrDefault(cursor, Set.of());
  }

  /**
   * Returns the hidden acks that a primary lacked by {@code nanos}, at a read that the ledger
   * holds.
   */
  List<Integer> listHiddenAcks(long nanos) {
    return hiddenAtReads.stream()
        .filter(rows -> rows.nanos() <= nanos && ledger.hasDecidedRead(rows.readName()))
        .flatMap(rows -> rows.writeIds().stream())
        .filter(ledger::isAcknowledged)
        .toList();
  }

  /** Returns the hidden rows of the nodes that were read. */
  Set<Integer> getMissingAtReads() {
    return missingAtReads;
  }

  Set<Integer> getStateAtRead(String name) {
    return stateByRead.get(name);
  }

  void recordWrittenRecording() {
    writtenRecordingCount++;
  }

  int getWrittenRecordingCount() {
    return writtenRecordingCount;
  }

  RoundEnd getFinalRead() {
    return finalRead;
  }

  boolean isRoundOpen() {
    return roundOpen;
  }

  /** {@code lastRoundRead} adds the open round, whose restore never changed a node. */
  List<RoundEnd> listRoundEnds(boolean lastRoundRead) {
    return roundOpen && lastRoundRead
        ? Stream.concat(roundEnds.stream(), Stream.of(endAtLastRead)).toList()
        : roundEnds;
  }

  /** Returns the start of the load, or the last part of a restore, before {@code nanos}. */
  long findSteadyNanos(long nanos) {
    return Objects.requireNonNullElse(restoreNanos.floor(nanos), loadStartNanos);
  }

  void recordLoadStart() {
    loadStartNanos = Math.min(loadStartNanos, simulator.getNowNanos());
  }

  /** Ignores harness faults, and steps that only restore a process. */
  void recordInjection(BoundStep bound) {
    FaultStep step = bound.step();
    // A power cut begins with steps that the controller adds.
    boolean targetsDatabase =
        bound.targets().stream().anyMatch(target -> target.startsWith(Role.DATABASE.getLabel()));
    if ((targetsDatabase || faultSteps.contains(step))
        && step.action() != Action.SNAPSHOT
        && step.canCauseFailure()) {
      recordDisruption();
      if (step.name().equals(Marker.REFERENCE_STEP)) {
        referenceStepNanos.add(simulator.getNowNanos());
      }
    }
  }

  void recordDisruption() {
    firstStepPending = false;
    disruptionNanos.add(simulator.getNowNanos());
  }

  void recordReversal(FaultStep step) {
    reversalNanos.put(step, simulator.getNowNanos());
  }

  void recordApplyStall(String node, boolean stalled) {
    if (stalled) {
      stalledNodes.add(node);
      stallEndNanos.remove(node);
    } else if (stalledNodes.remove(node)) {
      stallEndNanos.put(node, simulator.getNowNanos());
    }
  }

  /** Returns the promotion of a node that is primary. */
  Promotion getPromotion(SimulatedServer node) {
    return promotions.get(node.getRoleIdentity());
  }

  List<Promotion> listPromotions() {
    return List.copyOf(promotions.values());
  }

  /**
   * Returns each term's first promotion. A node that restarts as primary of its old term was not
   * elected.
   */
  Collection<Promotion> listElections() {
    Map<Long, Promotion> firstByTerm = new TreeMap<>();
    promotions.values().forEach(promotion -> firstByTerm.putIfAbsent(promotion.term(), promotion));
    return firstByTerm.values();
  }

  /**
   * Returns the acks of earlier terms, sent after {@code afterNanos}, that {@code promotion}
   * lacked.
   */
  List<Integer> listMissingIds(Promotion promotion, long afterNanos) {
    return acks.stream()
        .filter(ack -> ack.sendNanos() > afterNanos && ack.primary().term() < promotion.term())
        .map(Ack::writeId)
        .filter(id -> !promotion.inheritedWriteIds().contains(id))
        .toList();
  }

  /**
   * Returns the index in {@link #getAcks} of the last ack of {@code promotion} that reached the
   * ledger. Without one, the promotion served no client.
   */
  OptionalInt findLastAckIndex(Promotion promotion) {
    return IntStream.range(0, acks.size())
        .filter(index -> acks.get(index).primary().startNanos() == promotion.startNanos())
        .filter(index -> ledger.isAcknowledged(acks.get(index).writeId()))
        .max();
  }

  List<Ack> getAcks() {
    return acks;
  }

  long getLoadStartNanos() {
    return loadStartNanos;
  }

  /** Returns when each step that can cause a failure reached a target, in order. */
  List<Long> getDisruptionNanos() {
    return disruptionNanos;
  }

  /**
   * Returns when the effect of {@code step} last ended. A node is not told which step stalls it.
   */
  Optional<Long> findReversalNanos(FaultStep step, Predicate<String> isTarget) {
    return step.action() == Action.APPLY_STALL
        ? stallEndNanos.keySet().stream().filter(isTarget).map(stallEndNanos::get).reduce(Math::max)
        : Optional.ofNullable(reversalNanos.get(step));
  }
}
