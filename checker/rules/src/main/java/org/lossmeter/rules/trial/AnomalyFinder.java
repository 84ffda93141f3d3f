package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.Anomaly.Kind;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.WriteClass;

/** Compares the reads with each other and with the ledger. */
public final class AnomalyFinder {

  final List<Anomaly> anomalies;
  final UnloggedRows unlogged;
  private final Rounds rounds;
  private final Map<Kind, IdentitySet> identities = new EnumMap<>(Kind.class);
  private final Map<Kind, long[]> countsByRound = new EnumMap<>(Kind.class);

  public AnomalyFinder(Rounds rounds, Classification classes) {
    this.rounds = rounds;
    Recording recording = rounds.recording;
    IdentitySet anyState = recording.unionRows(rows -> rows.state().valid());
    IdentitySet anyRow = anyState.union(recording.unionRows(rows -> rows.log().valid()));
    identities.put(Kind.LOG_ONLY, findLogOnly(recording, classes));
    unlogged = UnloggedRows.findRows(rounds);
    identities.put(Kind.STATE_ONLY, unlogged.stateOnly());
    // An application may store a write twice.
    ClientSlots slots = ClientSlots.of(recording.trial().settings());
    identities.put(
        Kind.DUPLICATE, slots.selectProbeWrites(recording.unionRows(ReadRows::findDuplicates)));
    identities.put(Kind.UNEXPECTED, anyRow.subtract(recording.outcomes().getIssued()));
    identities.put(
        Kind.REJECTED_PRESENT, anyState.intersect(classes.getIdentities(Outcome.REJECTED)));
    identities.put(
        Kind.REAPPEARED,
        findReappeared(rounds, classes.getIdentities(WriteClass.LOST).intersect(anyState)));
    identities.put(Kind.DISAPPEARED, IdentitySet.unionAll(rounds.disappearances.rowsByRound));
    long damagedNodeCount =
        rounds.observations.rounds().stream()
            .mapToLong(
                round ->
                    RestoreRules.listUnexplainedDamage(round).stream()
                        .map(RestoreObservation::node)
                        .distinct()
                        .count())
            .sum();
    anomalies = Anomaly.listAnomalies(identities, recording, damagedNodeCount);
  }

  /** Returns a new map of the identities of each kind that has them, but {@link Kind#CORRUPT}. */
  Map<Kind, IdentitySet> getIdentities() {
    return new EnumMap<>(identities);
  }

  void checkRound(int number, Reasons reasons) {
    for (Anomaly anomaly : anomalies) {
      long count =
          switch (anomaly.kind()) {
            // These may be of any round.
            case CORRUPT, TORN_TRANSFER -> anomaly.count();
            case DAMAGED_NODE -> 0;
            default ->
                countsByRound.computeIfAbsent(anomaly.kind(), this::countByRound)[number - 1];
          };
      if (count > 0) {
        reasons.add(ReasonDetail.ANOMALY, count, anomaly.kind().getLabel());
      }
    }
    RestoreRules.checkRestore(rounds.observations.getRound(number), reasons);
  }

  private long[] countByRound(Kind kind) {
    IdentitySet rows = Objects.requireNonNull(identities.get(kind));

    return countRows(
        switch (kind) {
          case DISAPPEARED -> rounds.disappearances.rowsByRound;
          case LOG_ONLY, REAPPEARED -> rounds.splitByRound(rows);
          case UNEXPECTED -> splitByReadingRound(rows);
          default -> rounds.splitBySendingRound(rows);
        });
  }

  /** A row beyond the cut of a read that returned it counts in that read's round. */
  private List<IdentitySet> splitByReadingRound(IdentitySet rows) {
    List<IdentitySet> sent = rounds.splitBySendingRound(rows);
    List<IdentitySet> parts = new ArrayList<>(sent);
    for (Rounds.Read read : rounds.reads) {
      IdentitySet early =
          IdentitySet.unionAll(sent.subList(read.round(), sent.size()))
              .intersect(read.rows().state().valid().union(read.rows().log().valid()));
      parts.set(read.round() - 1, parts.get(read.round() - 1).union(early));
    }
    return parts;
  }

  private static long[] countRows(List<IdentitySet> parts) {
    return parts.stream().mapToLong(IdentitySet::getCardinality).toArray();
  }

  /**
   * A commit that waits for a replica is logged, but neither visible nor answered. An uncovered
   * write may be such a commit, and already counts as absent.
   */
  private static IdentitySet findLogOnly(Recording recording, Classification classes) {
    IdentitySet waiting =
        classes.getIdentities(Outcome.UNANSWERED).union(classes.getIdentities(Outcome.UNCOVERED));
    return recording
        .log()
        .valid()
        .subtract(recording.state().valid())
        .union(classes.getLogOnly())
        .subtract(waiting);
  }

  /** {@code candidates} are the lost writes that any read returned, before or after their loss. */
  private static IdentitySet findReappeared(Rounds rounds, IdentitySet candidates) {
    IdentitySet reappeared = candidates.intersect(rounds.recording.state().valid());

    IdentitySet missing = new IdentitySet();
    for (Rounds.Read read : rounds.reads) {
      reappeared.addRanges(missing.intersect(read.rows().state().valid()));
      missing.addRanges(
          candidates
              .intersect(read.covered())
              .subtract(read.rows().state().valid())
              .subtract(read.rows().log().valid()));
    }
    return reappeared;
  }
}
