package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Timeline;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/**
 * Decides which writes belong to each round, and which writes each read under load is compared
 * with.
 */
public final class Rounds {

  /**
   * A read that returned each write of {@code covered} that the primary had.
   *
   * @param settled false for the read of an intermediate primary
   * @param olderRowsVerified whether it accounts for each row that the previous round verified
   * @param undecided the acks that a primary lacked which may have served no client; not covered
   * @param unordered the acks that it lacked from a node that may be its successor; not covered
   */
  record Read(
      int round,
      ReadObservation observation,
      boolean settled,
      boolean olderRowsVerified,
      IdentitySet covered,
      IdentitySet undecided,
      IdentitySet unordered,
      ReadRows rows) {
    IdentitySet findAbsent() {
      return covered.subtract(rows.state().valid());
    }
  }

  /** What a round's read leaves to the next: its cut, and the rows up to it that it verified. */
  private record Baseline(IdentitySet cut, OptionalLong rowCount) {}

  final Recording recording;

  /** Includes the {@link TrailingRound}. */
  final Observations observations;

  final int recordedRoundCount;
  final RoleHistory history;
  final Function<String, Map<Integer, Marker>> markers;
  final List<Read> reads = new ArrayList<>();
  final Disappearances disappearances;
  final List<Event> agentPauses;
  final Timeline<Event> loadReports;

  /** The events in which the acks of an unidentified node started or stopped. */
  final Timeline<Event> unknownAckEvents;

  final RoundOrigins origins;

  private final List<IdentitySet> roundEnds = new ArrayList<>();
  private final Map<String, Baseline> baselineByRead = new HashMap<>();
  private final Map<String, List<IdentitySet>> acksByNode = new HashMap<>();

  public Rounds(Recording recording) {
    this.recording = recording;
    Observations recorded =
        Objects.requireNonNullElse(recording.trial().observations(), Observations.NONE);
    recordedRoundCount = recorded.rounds().size();
    history = new RoleHistory(recorded.roles());
    observations = TrailingRound.appendRound(recorded, history);
    markers = recording.indexMarkers();
    loadReports = RoundLoad.indexReports(recording.events());
    unknownAckEvents = UnobservedPrimaries.indexUnknownAckEvents(recording.events());
    agentPauses =
        recording.events().stream()
            .filter(event -> event.kind().equals(EventKinds.AGENT_PAUSED))
            .toList();
    for (RoundObservation round : observations.rounds()) {
      roundEnds.add(
          Optional.ofNullable(round.read()).flatMap(this::findCut).orElseGet(IdentitySet::new));
    }
    origins =
        new RoundOrigins(
            recording.outcomes(), roundEnds.subList(0, Math.max(0, roundEnds.size() - 1)));
    for (int number = 1; number <= roundEnds.size(); number++) {
      RoundRules round = new RoundRules(this, number, observations.getRound(number));
      round.observed().intermediateReads().forEach(read -> addRead(round, read, false));
      Stream.ofNullable(round.observed().read()).forEach(read -> addRead(round, read, true));
    }
    disappearances =
        new Disappearances(
            Math.max(1, roundEnds.size()),
            recording.outcomes().getIdentities(Outcome.ACKNOWLEDGED));
    reads.stream().filter(read -> read.undecided().isEmpty()).forEach(disappearances::addRead);
    if (hasFinalRead()) {
      disappearances.addFinalRead(recording.state().valid());
    }
  }

  /**
   * Returns the part of {@code writes} that counts in each round. A write counts where it was sent,
   * unless a later round is the first to lack it.
   */
  public List<IdentitySet> splitByRound(IdentitySet writes) {
    IdentitySet moved = writes.intersect(IdentitySet.unionAll(disappearances.firstAbsentByRound));
    if (moved.isEmpty()) {
      return splitBySendingRound(writes);
    }
    List<IdentitySet> unmoved = splitBySendingRound(writes.subtract(moved));
    return IntStream.range(0, unmoved.size())
        .mapToObj(
            index ->
                unmoved
                    .get(index)
                    .union(disappearances.firstAbsentByRound.get(index).intersect(moved)))
        .toList();
  }

  /** A round's writes end at the cut of its read, except the last round's. */
  List<IdentitySet> splitBySendingRound(IdentitySet writes) {
    return writes.splitAt(roundEnds.subList(0, Math.max(0, roundEnds.size() - 1)));
  }

  /** Returns the writes that were sent in round {@code number} and acknowledged by {@code node}. */
  IdentitySet getAcks(int number, String node) {
    IdentitySet acks = recording.outcomes().getAcks(node);
    return acksByNode.computeIfAbsent(node, absent -> splitBySendingRound(acks)).get(number - 1);
  }

  IdentitySet getAcksUntilRead(int number, String node) {
    return selectWritesUntilRead(number, getAcks(number, node));
  }

  /** Omits the last round's writes after its own read, which may follow an unplanned failover. */
  IdentitySet selectWritesUntilRead(int number, IdentitySet writes) {
    boolean hasLaterWrites = number == roundEnds.size() && !roundEnds.get(number - 1).isEmpty();
    return hasLaterWrites ? writes.intersect(roundEnds.get(number - 1)) : writes;
  }

  LongStream countByRound(IdentitySet writes) {
    return splitByRound(writes).stream().mapToLong(IdentitySet::getCardinality);
  }

  /** Returns the numbers of the rounds whose writes a read has covered. */
  List<Integer> listReadRounds() {
    return IntStream.rangeClosed(1, Math.max(1, roundEnds.size()))
        .filter(number -> hasFinalRead() || hasRecordedRead(observations.getRound(number)))
        .boxed()
        .toList();
  }

  private boolean hasRecordedRead(RoundObservation round) {
    return Stream.concat(round.intermediateReads().stream(), Stream.ofNullable(round.read()))
        .anyMatch(this::hasRecordedRows);
  }

  /** An invalid attempt's final read finishes no round, because its rows are not compared. */
  boolean isFinished(int number) {
    ReadObservation read = observations.getRound(number).read();
    return read != null && hasRecordedRows(read);
  }

  private boolean hasRecordedRows(ReadObservation read) {
    return read.name() != null && recording.reads().containsKey(read.name());
  }

  /** An invalid or running attempt has only its reads under load. */
  boolean hasFinalRead() {
    return VerdictRules.findInvalidity(recording.trial()).isEmpty();
  }

  /** Each read of round {@code number} must account for the rows of the earlier rounds. */
  void checkOlderRows(int number, Reasons reasons) {
    for (Read read : reads) {
      if (read.round() == number && !read.olderRowsVerified()) {
        reasons.add(ReasonDetail.OLDER_ROWS_UNVERIFIED, read.observation().node());
      }
    }
  }

  /** A read of unknown extent does not count. */
  private void addRead(RoundRules round, ReadObservation read, boolean settled) {
    IdentitySet cut = findCut(read).orElse(null);
    if (cut == null) {
      return;
    }
    Baseline baseline =
        read.since() == null
            ? new Baseline(new IdentitySet(), OptionalLong.of(0))
            : baselineByRead.get(read.since());
    String name = Objects.requireNonNullElse(read.name(), "");
    ReadRows rows = recording.reads().get(name);
    ReadRules rules = new ReadRules(round, read);
    ReadRules.Decision decision = rules.decideRead(settled);
    if (baseline != null && rows != null && decision != ReadRules.Decision.DISCARDED) {
      IdentitySet covered = cut.subtract(baseline.cut()).union(rows.missing());
      boolean verified =
          baseline.rowCount().isPresent()
              && baseline.rowCount().equals(addOlderRowCount(read, rows.missing()));
      IdentitySet undecided = new IdentitySet();
      if (decision == ReadRules.Decision.UNDECIDED) {
        IdentitySet acks = recording.outcomes().getIdentities(Outcome.ACKNOWLEDGED);
        undecided = covered.subtract(rows.state().valid()).intersect(acks);
        covered = covered.subtract(undecided);
      }
      IdentitySet unordered = new IdentitySet();
      if (!settled) {
        unordered = rules.selectUnorderedAcks(covered.subtract(rows.state().valid()));
        covered = covered.subtract(unordered);
      }
      reads.add(
          new Read(round.number(), read, settled, verified, covered, undecided, unordered, rows));
    }
    if (settled) {
      OptionalLong rowCount =
          rows == null
              ? OptionalLong.empty()
              : addOlderRowCount(read, rows.state().valid().intersect(cut));
      baselineByRead.put(name, new Baseline(cut, rowCount));
    }
  }

  private Optional<IdentitySet> findCut(ReadObservation read) {
    int slotCount = ClientSlots.of(recording.trial().settings()).countSlots();
    return Cuts.findCut(markers.apply(Objects.requireNonNullElse(read.name(), "")), slotCount);
  }

  /**
   * Returns the size of {@code rows} plus the older rows of {@code read}; empty if they were not
   * counted.
   */
  private static OptionalLong addOlderRowCount(ReadObservation read, IdentitySet rows) {
    if (read.since() == null) {
      return OptionalLong.of(rows.getCardinality());
    }
    return read.olderRowCount() == null
        ? OptionalLong.empty()
        : OptionalLong.of(read.olderRowCount() + rows.getCardinality());
  }
}
