package org.lossmeter.rules.legacy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.Anomaly.Kind;
import org.lossmeter.result.Counts;
import org.lossmeter.result.WriteClass;
import org.lossmeter.rules.legacy.LegacyReadSelection.Decision;
import org.lossmeter.rules.legacy.LegacyTrial.History;
import org.lossmeter.rules.legacy.LegacyTrial.Read;
import org.lossmeter.rules.legacy.LegacyTrial.Round;
import org.lossmeter.rules.trial.Classification;
import org.lossmeter.rules.trial.CoveredRead;
import org.lossmeter.rules.trial.Cuts;
import org.lossmeter.rules.trial.VerdictRules;

/** Classifies the writes of a recording of formats 1 to 7, and assigns each to a round. */
public final class LegacyRecount {
  private static final int FIRST_FORMAT_WITH_UNCOVERED_EXEMPTION = 4;

  final LegacyTrial trial;
  final Recording tables;

  /** Includes a last round without steps if an unplanned event followed the last read. */
  final List<Round> rounds;

  private final LegacyRoles roles;
  private final Function<String, Map<Integer, Marker>> markers;
  private final Classification classes;
  private final List<CoveredRead> reads = new ArrayList<>();
  private final List<IdentitySet> roundEnds = new ArrayList<>();
  private final Map<String, IdentitySet> cutByRead = new HashMap<>();

  /** By round, the acks that a read lacked without proving their loss. */
  private final List<IdentitySet> undecidedByRound;

  /** By round, the rows of an earlier settled primary that this round is the first to lack. */
  private final List<IdentitySet> firstAbsentByRound;

  private final IdentitySet disappeared = new IdentitySet();
  private final IdentitySet everAbsent = new IdentitySet();

  /** The rows that the latest settled primary is known to have. */
  private IdentitySet found = new IdentitySet();

  private @Nullable Read lastSettledRead;

  LegacyRecount(LegacyTrial trial, Recording tables) {
    this.trial = trial;
    this.tables = tables;
    roles = new LegacyRoles(trial.getHistory().roles());
    markers = tables.indexMarkers();
    rounds = listRounds(trial.getHistory());
    undecidedByRound = Stream.generate(IdentitySet::new).limit(rounds.size()).toList();
    firstAbsentByRound = Stream.generate(IdentitySet::new).limit(rounds.size()).toList();
    for (int index = 0; index < rounds.size(); index++) {
      addRound(index);
    }
    if (isValid()) {
      addDisappeared(rounds.size() - 1, found.subtract(tables.state().valid()));
    }
    classes =
        new Classification(
            tables.outcomes(),
            reads,
            isValid() ? new ReadRows(tables.state(), tables.log()) : null);
  }

  /** The record in {@link Recording#trial} has no observations. */
  public Recording getTables() {
    return tables;
  }

  public Classification getClassification() {
    return classes;
  }

  /** A write counts in the round that sent it, unless a later round is the first to lack it. */
  public List<IdentitySet> splitByRound(IdentitySet writes) {
    IdentitySet moved =
        trial.hasOlderRowCounts()
            ? writes.intersect(IdentitySet.unionAll(firstAbsentByRound))
            : new IdentitySet();
    List<IdentitySet> unmoved =
        writes.subtract(moved).splitAt(roundEnds.subList(0, rounds.size() - 1));
    return IntStream.range(0, rounds.size())
        .mapToObj(index -> unmoved.get(index).union(firstAbsentByRound.get(index).intersect(moved)))
        .toList();
  }

  boolean isValid() {
    return VerdictRules.findInvalidity(tables.trial()).isEmpty();
  }

  List<IdentitySet> listLostByRound() {
    return splitByRound(classes.getIdentities(WriteClass.LOST));
  }

  List<Counts> countByRound() {
    return classes.countWrites(
        writes -> splitByRound(writes).stream().mapToLong(IdentitySet::getCardinality));
  }

  List<Counts> countByClient() {
    return classes.countWrites(tables.outcomes()::countByClient);
  }

  /**
   * Returns the bounds that the tables give for the rounds from {@code fromIndex} to below {@code
   * toIndex}.
   */
  LossBounds computeBounds(Counts counts, int fromIndex, int toIndex) {
    long undecidedCount =
        IdentitySet.unionAll(undecidedByRound.subList(fromIndex, toIndex))
            .intersect(classes.getIdentities(WriteClass.PRESENT))
            .getCardinality();
    return VerdictRules.computeLossBounds(counts).add(new LossBounds(0, undecidedCount));
  }

  boolean hasRows(@Nullable Read read) {
    return read != null && read.name() != null && tables.reads().containsKey(read.name());
  }

  /** No table shows {@code damagedNodeCount}. */
  List<Anomaly> listAnomalies(long damagedNodeCount) {
    IdentitySet state = tables.state().valid();
    IdentitySet log = tables.log().valid();
    IdentitySet anyState = tables.unionRows(rows -> rows.state().valid());
    IdentitySet anyRow = anyState.union(tables.unionRows(rows -> rows.log().valid()));
    return Anomaly.listAnomalies(
        Map.of(
            Kind.LOG_ONLY,
                log.subtract(state).union(classes.getLogOnly()).subtract(findWaitingCommits()),
            Kind.STATE_ONLY,
                tables.trial().hasCompleteLog() ? state.subtract(log) : new IdentitySet(),
            Kind.DUPLICATE, tables.unionRows(ReadRows::findDuplicates),
            Kind.UNEXPECTED, anyRow.subtract(tables.outcomes().getIssued()),
            Kind.REJECTED_PRESENT, anyState.intersect(classes.getIdentities(Outcome.REJECTED)),
            Kind.REAPPEARED,
                findReappeared(classes.getIdentities(WriteClass.LOST).intersect(anyState)),
            Kind.DISAPPEARED, disappeared),
        tables,
        damagedNodeCount);
  }

  /** Format 1 read after a replicated barrier write, when no commit could still be waiting. */
  private IdentitySet findWaitingCommits() {
    IdentitySet waiting =
        trial.formatVersion() == 1 ? new IdentitySet() : classes.getIdentities(Outcome.UNANSWERED);
    return trial.formatVersion() >= FIRST_FORMAT_WITH_UNCOVERED_EXEMPTION
        ? waiting.union(classes.getIdentities(Outcome.UNCOVERED))
        : waiting;
  }

  private IdentitySet findReappeared(IdentitySet candidates) {
    IdentitySet reappeared = candidates.intersect(tables.state().valid());
    IdentitySet missing = new IdentitySet();
    for (CoveredRead read : reads) {
      reappeared.addRanges(missing.intersect(read.rows().state().valid()));
      missing.addRanges(
          candidates.intersect(read.findAbsent()).subtract(read.rows().log().valid()));
    }
    return reappeared;
  }

  private List<Round> listRounds(History history) {
    List<Round> recorded = history.rounds();
    Read last = recorded.isEmpty() ? null : recorded.get(recorded.size() - 1).read();
    boolean trailing =
        last != null && last.name() != null && hasUnplannedEvent(history, last.endMillis());
    return recorded.isEmpty() || trailing
        ? Stream.concat(recorded.stream(), Stream.of(Round.NONE)).toList()
        : recorded;
  }

  private boolean hasUnplannedEvent(History history, long afterMillis) {
    LegacyTrial.Topology topology = history.topology();
    return topology != null
        && (!roles.listPromotions(afterMillis, Long.MAX_VALUE).isEmpty()
            || history.roles().stream()
                .anyMatch(role -> role.isUnobserved() && role.millis() >= afterMillis)
            || history.unplannedFaults().stream()
                .filter(fault -> !fault.kind().equals("replication_down"))
                .filter(fault -> !"ledger".equals(topology.kinds().get(fault.process())))
                .anyMatch(fault -> fault.endMillis() == null || fault.endMillis() > afterMillis));
  }

  private void addRound(int index) {
    Round round = rounds.get(index);
    Read settled = round.read();
    Optional<IdentitySet> roundCut = Optional.ofNullable(settled).flatMap(this::findCut);
    LegacyReadSelection selection =
        new LegacyReadSelection(
            trial,
            tables,
            roles,
            round,
            index == 0 ? 0 : rounds.get(index - 1).findEndMillis(),
            roundCut,
            step -> markers.apply(Marker.qualifyStep(index + 1, step)));
    for (Read read : round.intermediateReads()) {
      findCut(read).ifPresent(cut -> addRead(index, selection, read, cut, /* settled= */ false));
    }
    if (settled != null && roundCut.isPresent()) {
      addRead(index, selection, settled, roundCut.get(), /* settled= */ true);
      cutByRead.put(settled.name(), roundCut.get());
    }
    roundEnds.add(roundCut.orElseGet(IdentitySet::new));
  }

  private Optional<IdentitySet> findCut(Read read) {
    int slotCount = trial.settings().at("/load/clients").asInt(Integer.MAX_VALUE);
    return Optional.ofNullable(read.name())
        .flatMap(name -> Cuts.findCut(markers.apply(name), slotCount));
  }

  private void addRead(
      int roundIndex, LegacyReadSelection selection, Read read, IdentitySet cut, boolean settled) {
    IdentitySet baseline = read.since() == null ? new IdentitySet() : cutByRead.get(read.since());
    ReadRows rows = tables.reads().get(read.name());
    Decision decision = selection.decideRead(read, settled);
    if (baseline == null || rows == null || decision == Decision.DISCARDED) {
      return;
    }
    IdentitySet acks = tables.outcomes().getIdentities(Outcome.ACKNOWLEDGED);
    IdentitySet covered = cut.subtract(baseline).union(rows.missing());
    IdentitySet absentAcks = covered.subtract(rows.state().valid()).intersect(acks);
    IdentitySet undecided = new IdentitySet();
    if (decision == Decision.UNDECIDED) {
      undecided = absentAcks;
    } else if (!settled && trial.hasUnorderedAcks()) {
      Read previous = lastSettledRead;
      undecided =
          previous == null
              ? selection.selectUnorderedAcks(absentAcks, read, 0)
              : selection
                  .selectUnorderedAcks(absentAcks, read, previous.startMillis())
                  .subtract(Objects.requireNonNull(cutByRead.get(previous.name())));
    }
    undecidedByRound.get(roundIndex).addRanges(undecided);
    CoveredRead counted = new CoveredRead(covered.subtract(undecided), rows);
    reads.add(counted);
    if (decision == Decision.UNDECIDED && !undecided.isEmpty()) {
      return;
    }
    IdentitySet absent = counted.findAbsent();
    IdentitySet missing = read.since() == null ? absent.intersect(found) : rows.missing();
    addDisappeared(roundIndex, missing);
    everAbsent.addRanges(absent);
    if (settled) {
      lastSettledRead = read;
      found = missing.isEmpty() ? found : found.subtract(missing);
      found.addRanges(counted.covered().subtract(absent));
      // An ack that returned lies outside this read's own writes, and can disappear again.
      found.addRanges(everAbsent.intersect(acks).intersect(rows.state().valid()));
    }
  }

  private void addDisappeared(int roundIndex, IdentitySet rows) {
    disappeared.addRanges(rows);
    firstAbsentByRound.get(roundIndex).addRanges(rows.subtract(everAbsent));
  }
}
