package org.lossmeter.recording.history;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** The IDs of an attempt's segments. The order of their arrival does not matter. Immutable. */
public final class SegmentIndex {
  private final NavigableSet<SegmentId> ids;
  private final int closedRoundCount;

  public SegmentIndex(Collection<SegmentId> ids) {
    this(new TreeSet<>(ids), 0);
  }

  private SegmentIndex(NavigableSet<SegmentId> ids, int knownClosedCount) {
    this.ids = ids;
    int count = knownClosedCount;
    while (isClosed(count + 1)) {
      count++;
    }
    closedRoundCount = count;
  }

  public SegmentIndex withId(SegmentId id) {
    NavigableSet<SegmentId> extended = new TreeSet<>(ids);
    extended.add(id);
    return new SegmentIndex(extended, closedRoundCount);
  }

  /** Returns false if {@code id} is known, or if its round is closed and so cannot change. */
  public boolean isNeeded(SegmentId id) {
    return !ids.contains(id) && (id.kind() == SegmentId.Kind.SEALED || !isClosed(id.round()));
  }

  /** Returns the number of consecutive rounds from the first on that have a closed segment. */
  public int countClosedRounds() {
    return closedRoundCount;
  }

  /** Returns the number of rounds in the history: the closed ones, and an open one after them. */
  public int countRounds() {
    return closedRoundCount + (findLatest(closedRoundCount + 1).isPresent() ? 1 : 0);
  }

  /** Returns the open and closed segments of {@code round} in ascending order. */
  public List<SegmentId> listRoundIds(int round) {
    return List.copyOf(
        ids.subSet(
            new SegmentId(round, SegmentId.Kind.OPEN, 0, 0),
            new SegmentId(round, SegmentId.Kind.SEALED, 0, 0)));
  }

  /** Returns the last of {@link #listRoundIds}. */
  public Optional<SegmentId> findLatest(int round) {
    return listRoundIds(round).stream().reduce((earlier, later) -> later);
  }

  /** Returns the proposed segments of the round after the closed ones. */
  public List<SegmentId> listPendingProposals() {
    return ids.stream()
        .filter(id -> id.round() == closedRoundCount + 1 && id.kind() == SegmentId.Kind.PROPOSED)
        .toList();
  }

  public List<SegmentId> listIds() {
    return List.copyOf(ids);
  }

  public int countIds() {
    return ids.size();
  }

  private boolean isClosed(int round) {
    return findLatest(round).filter(id -> id.kind() == SegmentId.Kind.CLOSED).isPresent();
  }
}
