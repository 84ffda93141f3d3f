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
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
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

  /** The time until which the recording has every worker's events. */
  final long eventsEndMillis;

  private final List<IdentitySet> roundEnds = new ArrayList<>();
  private final Map<String, Baseline> baselineByRead = new HashMap<>();
  private final Map<String, List<IdentitySet>> acksByNode = new HashMap<>();
  private final Map<String, List<AckRun>> ackRunsByNode = new HashMap<>();

  public Rounds(Recording recording) {
    this.recording = recording;
    Observations recorded =
        Objects.requireNonNullElse(recording.trial().observations(), Observations.NONE);
    recordedRoundCount = recorded.rounds().size();
    history = new RoleHistory(recorded.roles());
    observations = TrailingRound.appendRound(recorded, history);
    markers = recording.indexMarkers();
    agentPauses =
        recording.events().stream()
            .filter(event -> event.kind().equals(EventKinds.AGENT_PAUSED))
            .toList();
    eventsEndMillis =
        recording.events().stream()
            .filter(event -> event.kind().equals(EventKinds.EVENTS_MISSING))
            .filter(event -> !ManagerFailureRule.isManagerGap(observations, event))
            .mapToLong(event -> event.readNumber(Event.MILLIS, 0))
            .reduce(Long.MAX_VALUE, Math::min);
    for (RoundObservation round : observations.rounds()) {
      round.intermediateReads().forEach(read -> addRead(round, read, false));
      roundEnds.add(round.read() == null ? new IdentitySet() : addRead(round, round.read(), true));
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

  /** Omits the last round's acks after its own read, which may follow an unplanned failover. */
  IdentitySet getAcksUntilRead(int number, String node) {
    IdentitySet acks = getAcks(number, node);
    boolean hasLaterWrites = number == roundEnds.size() && !roundEnds.get(number - 1).isEmpty();
    return hasLaterWrites ? acks.intersect(roundEnds.get(number - 1)) : acks;
  }

  boolean lacksWorkerEvents(int number) {
    return eventsEndMillis < observations.getRound(number).findEndMillis();
  }

  List<AckRun> listAckRuns(String node) {
    return ackRunsByNode.computeIfAbsent(
        node,
        absent ->
            AckRun.listRuns(
                recording.events(), node, new WorkerPauses(observations, recording.events())));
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

  /** Returns the read's cut, which is empty if unknown. A read of unknown extent does not count. */
  private IdentitySet addRead(RoundObservation round, ReadObservation read, boolean settled) {
    String name = Objects.requireNonNullElse(read.name(), "");
    IdentitySet cut = findCut(name).orElse(null);
    if (cut == null) {
      return new IdentitySet();
    }
    Baseline baseline =
        read.since() == null
            ? new Baseline(new IdentitySet(), OptionalLong.of(0))
            : baselineByRead.get(read.since());
    ReadRows rows = recording.reads().get(name);
    long faultMillis =
        round.findFirstInjection().map(StepObservation::startMillis).orElse(read.startMillis());
    int index = history.listSuccession(faultMillis, read.startMillis()).lastIndexOf(read.node());
    int number = roundEnds.size() + 1;
    RestartRules.Decision decision =
        settled
            ? RestartRules.Decision.COUNTED
            : decideIntermediateRead(new RoundRules(this, number, round), read, faultMillis);
    if (baseline != null
        && rows != null
        && decision != RestartRules.Decision.DISCARDED
        && isLatestPrimary(read, faultMillis, index)) {
      IdentitySet covered = cut.subtract(baseline.cut()).union(rows.missing());
      boolean verified =
          baseline.rowCount().isPresent()
              && baseline.rowCount().equals(addOlderRowCount(read, rows.missing()));
      IdentitySet undecided = new IdentitySet();
      if (decision == RestartRules.Decision.UNDECIDED) {
        IdentitySet acks = recording.outcomes().getIdentities(Outcome.ACKNOWLEDGED);
        undecided = covered.subtract(rows.state().valid()).intersect(acks);
        covered = covered.subtract(undecided);
      }
      IdentitySet unordered = new IdentitySet();
      if (!settled) {
        unordered =
            selectAcksOfUnobservedPrimaries(
                covered.subtract(rows.state().valid()), new RoundRules(this, number, round), read);
        covered = covered.subtract(unordered);
      }
      reads.add(new Read(number, read, settled, verified, covered, undecided, unordered, rows));
    }
    if (settled) {
      OptionalLong rowCount =
          rows == null
              ? OptionalLong.empty()
              : addOlderRowCount(read, rows.state().valid().intersect(cut));
      baselineByRead.put(name, new Baseline(cut, rowCount));
    }
    return cut;
  }

  /**
   * Returns those of {@code writes} that followed the last settled read, and whose node no poll saw
   * writable from then until the end of {@code read}, or that may follow a {@link
   * HiddenReelection}. Later polls add none, so that a running round's findings stay valid.
   */
  private IdentitySet selectAcksOfUnobservedPrimaries(
      IdentitySet writes, RoundRules round, ReadObservation read) {
    Optional<ReadObservation> previous =
        reads.stream()
            .filter(Read::settled)
            .map(Read::observation)
            .reduce((first, second) -> second);
    long fromMillis = previous.map(ReadObservation::startMillis).orElse(0L);
    IdentitySet previousCut =
        previous.map(ReadObservation::name).flatMap(this::findCut).orElseGet(IdentitySet::new);
    HiddenReelection reelection = new HiddenReelection(round, history, read);
    IdentitySet unordered = new IdentitySet();
    for (String node : history.listNodes()) {
      IdentitySet acks = writes.intersect(recording.outcomes().getAcks(node));
      boolean observed =
          history.findWritableEnd(node, fromMillis, read.endMillis() + 1).isPresent();
      unordered.addRanges(observed ? reelection.selectPossibleAcks(node, acks) : acks);
    }
    return unordered.subtract(previousCut);
  }

  Optional<IdentitySet> findCut(String readName) {
    int slotCount = recording.trial().settings().at("/load/clients").asInt(Integer.MAX_VALUE);
    return Cuts.findCut(markers.apply(readName), slotCount);
  }

  private RestartRules.Decision decideIntermediateRead(
      RoundRules round, ReadObservation read, long faultMillis) {
    RoundObservation observed = round.observed();
    long readMillis = read.startMillis();
    List<Tenure> tenures = history.listTenures(faultMillis, readMillis);
    SuccessorRules successors = new SuccessorRules(history, tenures, observed.steps());
    if (history.isSuccessorOnlySilent(faultMillis, readMillis, observed.findEndMillis())
        || successors.hasLiveSuccessor(readMillis)
        || history.isDeposedPrimaryLatest(faultMillis, readMillis)) {
      return RestartRules.Decision.DISCARDED;
    }
    if (successors.mayLastBeDeposed()) {
      return RestartRules.Decision.UNDECIDED;
    }
    // A later reply of the successor would discard the read.
    if (observed.read() == null
        && !hasFinalRead()
        && !successors.listSilentSuccessors(readMillis).isEmpty()) {
      return RestartRules.Decision.UNDECIDED;
    }
    return new RestartRules(round, history).decideRead(read);
  }

  /** Only the latest primary must have every ack, and only while it is not restarted. */
  private boolean isLatestPrimary(ReadObservation read, long faultMillis, int successionIndex) {
    return successionIndex >= 0
        && successionIndex == history.listSuccession(faultMillis, read.endMillis()).size() - 1
        && history.listPromotions(read.startMillis(), read.endMillis()).stream()
            .noneMatch(restart -> restart.node().equals(read.node()));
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
