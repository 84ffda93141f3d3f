package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Decides which writes belong to each round, and which writes each read under load is compared
 * with. A read's <em>cut</em> is the set of writes that had their outcome before it began.
 */
public final class Rounds {
  /**
   * A read that returned each write of {@code covered} that the primary had.
   *
   * @param successionIndex the primary's index in {@link RoleHistory#listSuccession} from the fault
   * @param settled false for the read of an intermediate primary
   */
  record Read(
      int round, int successionIndex, boolean settled, IdentitySet covered, ReadRows rows) {}

  final Recording recording;
  final Observations observations;
  final RoleHistory history;
  final Function<String, Map<Integer, Marker>> markers;
  final List<Read> reads = new ArrayList<>();
  private final List<IdentitySet> roundEnds = new ArrayList<>();
  private final Map<String, IdentitySet> settledCuts = new HashMap<>();
  private final Map<String, List<IdentitySet>> acksByNode = new HashMap<>();

  public Rounds(Recording recording) {
    this.recording = recording;
    observations = Objects.requireNonNullElse(recording.trial().observations(), Observations.NONE);
    history = new RoleHistory(observations.roles());
    markers = recording.indexMarkers();
    for (RoundObservation round : observations.rounds()) {
      round.intermediateReads().forEach(read -> addRead(round, read, false));
      IdentitySet cut = round.read() == null ? null : addRead(round, round.read(), true);
      roundEnds.add(Objects.requireNonNullElseGet(cut, IdentitySet::new));
    }
  }

  /** Returns the part of {@code writes} in each round. A round ends at its cut, except the last. */
  public List<IdentitySet> splitByRound(IdentitySet writes) {
    return writes.splitAt(roundEnds.subList(0, Math.max(0, roundEnds.size() - 1)));
  }

  IdentitySet getAcks(int number, String node) {
    IdentitySet acks = recording.outcomes().getAcks(node);
    return acksByNode.computeIfAbsent(node, absent -> splitByRound(acks)).get(number - 1);
  }

  LongStream countByRound(IdentitySet writes) {
    return splitByRound(writes).stream().mapToLong(IdentitySet::getCardinality);
  }

  /**
   * Returns the read's cut, if known. The read counts only if its extent is known and its node was
   * the latest primary throughout; another node may lack a write that is not lost.
   */
  private @Nullable IdentitySet addRead(
      RoundObservation round, ReadObservation read, boolean settled) {
    IdentitySet cut = read.name() == null ? null : findCut(read.name());
    if (cut == null) {
      return null;
    }
    IdentitySet skipped = read.since() == null ? new IdentitySet() : settledCuts.get(read.since());
    ReadRows rows = recording.reads().get(read.name());
    long faultMillis =
        round.findFirstInjection().map(StepObservation::startMillis).orElse(read.startMillis());
    List<String> succession = history.listSuccession(faultMillis, read.startMillis());
    int index = succession.lastIndexOf(read.node());
    if (skipped != null
        && rows != null
        && index >= 0
        && index == history.listSuccession(faultMillis, read.endMillis()).size() - 1
        && history.listPromotions(read.startMillis(), read.endMillis()).stream()
            .noneMatch(restart -> restart.node().equals(read.node()))) {
      reads.add(new Read(roundEnds.size() + 1, index, settled, cut.subtract(skipped), rows));
    }
    if (settled) {
      settledCuts.put(read.name(), cut);
    }
    return cut;
  }

  /**
   * Every slot of {@code load.clients} needs a marker. A slot's client is replaced, after its
   * death, by one whose ID is higher by a multiple of {@code load.clients}.
   */
  private @Nullable IdentitySet findCut(String readName) {
    int slotCount = recording.trial().settings().at("/load/clients").asInt(Integer.MAX_VALUE);
    Map<Integer, Marker> marked = markers.apply(readName);
    Map<Integer, Integer> latestIdBySlot = new HashMap<>();
    marked.keySet().forEach(id -> latestIdBySlot.merge(id % slotCount, id, Math::max));
    IdentitySet cut = new IdentitySet();
    for (int clientId : recording.outcomes().getIssued().getClientIds()) {
      Marker marker = marked.get(clientId);
      if (marker == null && clientId < latestIdBySlot.getOrDefault(clientId % slotCount, 0)) {
        cut.add(clientId, 1, RangeSet.MAX_VALUE);
      } else if (marker != null && marker.before() > 0) {
        cut.add(clientId, 1, marker.before());
      }
    }
    return latestIdBySlot.size() == slotCount ? cut : null;
  }
}
