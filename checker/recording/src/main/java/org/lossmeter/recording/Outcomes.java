package org.lossmeter.recording;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.history.AckOrigin;

/**
 * The outcome of every issued write, each recorded exactly once. Any order of additions is
 * accepted; ascending sequence numbers per client are the fastest. Not thread-safe.
 */
public final class Outcomes {
  /** The node of a reply behind {@code database.endpoint} whose server could not be identified. */
  public static final String UNKNOWN_NODE = "unknown-node";

  private record Group(Outcome outcome, String node) {}

  private final IdentitySet issued = new IdentitySet();
  private final Map<Group, IdentitySet> groups = new HashMap<>();
  private final SortedMap<AckOrigin, IdentitySet> acksByOrigin = new TreeMap<>();

  /** The keys of {@link #acksByOrigin}, in the order of their addition. */
  private final List<AckOrigin> origins = new ArrayList<>();

  /**
   * Records the outcome of sequence numbers {@code first} through {@code last}.
   *
   * @param node the database node that the writes were sent to, or an empty string if unknown
   * @throws IllegalArgumentException if the range is invalid or one of its writes already has an
   *     outcome
   */
  public void add(int clientId, long first, long last, Outcome outcome, String node) {
    if (first < 1) {
      throw new IllegalArgumentException(
          "sequence numbers start at 1: clientId=" + clientId + ", first=" + first);
    }
    if (issued.getRanges(clientId).overlaps(first, last)) {
      throw new IllegalArgumentException(
          "range overlaps a recorded outcome: clientId="
              + clientId
              + ", first="
              + first
              + ", last="
              + last);
    }
    issued.add(clientId, first, last);
    groups
        .computeIfAbsent(new Group(outcome, node), group -> new IdentitySet())
        .add(clientId, first, last);
  }

  /**
   * Records that {@code origin} acknowledged sequence numbers {@code first} through {@code last}.
   *
   * @throws IllegalArgumentException like {@link #add}
   */
  public void addAcks(int clientId, long first, long last, AckOrigin origin) {
    add(clientId, first, last, Outcome.ACKNOWLEDGED, origin.node());
    getOrCreateAcks(origin).add(clientId, first, last);
  }

  /**
   * Records the origin of acks that were added without one, and does not copy {@code acks}.
   *
   * @throws IllegalArgumentException unless the origin's node acknowledged each of {@code acks},
   *     and none of them has an origin yet
   */
  public void assignOrigins(Map<AckOrigin, IdentitySet> acks) {
    for (String node : acks.keySet().stream().map(AckOrigin::node).distinct().toList()) {
      List<IdentitySet> sets =
          Stream.concat(acksByOrigin.entrySet().stream(), acks.entrySet().stream())
              .filter(entry -> entry.getKey().node().equals(node))
              .map(Map.Entry::getValue)
              .toList();
      if (IdentitySet.unionAll(sets).intersect(getAcks(node)).getCardinality()
          != sets.stream().mapToLong(IdentitySet::getCardinality).sum()) {
        throw new IllegalArgumentException(
            "a write has two origins, or an origin but no ack: node=" + node);
      }
    }
    acks.forEach((origin, identities) -> getOrCreateAcks(origin).addAll(identities));
  }

  /**
   * Adds the outcomes of {@code other} without copying them. Neither may be extended with {@link
   * #add} afterwards.
   *
   * @throws IllegalArgumentException if one of its writes already has an outcome
   */
  public void addAll(Outcomes other) {
    for (int clientId : other.issued.getClientIds()) {
      if (!issued.getRanges(clientId).intersect(other.issued.getRanges(clientId)).isEmpty()) {
        throw new IllegalArgumentException(
            "a range overlaps a recorded outcome: clientId=" + clientId);
      }
    }
    issued.addAll(other.issued);
    other.groups.forEach(
        (group, identities) ->
            groups.computeIfAbsent(group, unused -> new IdentitySet()).addAll(identities));
    other.acksByOrigin.forEach((origin, identities) -> getOrCreateAcks(origin).addAll(identities));
  }

  /**
   * Copies those outcomes of {@code other} whose writes have none yet. If they follow the recorded
   * ones, the cost depends only on {@code other}.
   */
  public void appendNewWrites(Outcomes other) {
    Outcomes added = other.selectWrites(other.issued.subtract(issued));
    issued.addRanges(added.issued);
    added.groups.forEach(
        (group, identities) ->
            groups.computeIfAbsent(group, unused -> new IdentitySet()).addRanges(identities));
    added.acksByOrigin.forEach(
        (origin, identities) -> getOrCreateAcks(origin).addRanges(identities));
  }

  /** Makes those of {@code writes} uncovered that are unanswered or rejected. */
  public void retractOutcomes(IdentitySet writes) {
    for (Group group : List.copyOf(groups.keySet())) {
      if (group.outcome() == Outcome.UNANSWERED || group.outcome() == Outcome.REJECTED) {
        IdentitySet identities = Objects.requireNonNull(groups.get(group));
        IdentitySet retracted = identities.intersect(writes);
        if (!retracted.isEmpty()) {
          groups.put(group, identities.subtract(retracted));
          groups.merge(new Group(Outcome.UNCOVERED, ""), retracted, IdentitySet::union);
        }
      }
    }
    groups.values().removeIf(IdentitySet::isEmpty);
  }

  /** Returns a copy that holds only the writes of {@code selection}. */
  public Outcomes selectWrites(IdentitySet selection) {
    Outcomes selected = new Outcomes();
    selected.issued.addAll(issued.intersect(selection));
    groups.forEach(
        (group, identities) -> selected.groups.put(group, identities.intersect(selection)));
    selected.groups.values().removeIf(IdentitySet::isEmpty);
    long remainingCount =
        selected.getIdentitiesByNode(Outcome.ACKNOWLEDGED).values().stream()
            .mapToLong(IdentitySet::getCardinality)
            .sum();
    // Each ack has at most one origin, and a selection is usually of the latest writes.
    for (int index = origins.size() - 1; index >= 0 && remainingCount > 0; index--) {
      IdentitySet acks = getOrCreateAcks(origins.get(index)).intersect(selection);
      if (!acks.isEmpty()) {
        selected.getOrCreateAcks(origins.get(index)).addAll(acks);
        remainingCount -= acks.getCardinality();
      }
    }
    return selected;
  }

  private IdentitySet getOrCreateAcks(AckOrigin origin) {
    return acksByOrigin.computeIfAbsent(
        origin,
        added -> {
          origins.add(added);
          return new IdentitySet();
        });
  }

  /** Returns every write that has an outcome. Callers must not modify the set. */
  public IdentitySet getIssued() {
    return issued;
  }

  /** Returns the writes that {@code node} acknowledged. Callers must not modify the set. */
  public IdentitySet getAcks(String node) {
    return groups.getOrDefault(new Group(Outcome.ACKNOWLEDGED, node), new IdentitySet());
  }

  /**
   * Returns the acks of each origin. It omits acks that were added without one. Callers must not
   * modify the sets.
   */
  public SortedMap<AckOrigin, IdentitySet> getAcksByOrigin() {
    return Collections.unmodifiableSortedMap(acksByOrigin);
  }

  /** Returns the writes that any node may have acknowledged. */
  public IdentitySet findUnattributedWrites() {
    return getIdentities(Outcome.UNCOVERED).union(getAcks(UNKNOWN_NODE));
  }

  /** Returns the size of {@code writes} for each client that issued any, in order of client ID. */
  public LongStream countByClient(IdentitySet writes) {
    return Arrays.stream(issued.getClientIds())
        .mapToLong(clientId -> writes.getRanges(clientId).getCardinality());
  }

  /** Returns the writes with {@code outcome}, over all nodes. */
  public IdentitySet getIdentities(Outcome outcome) {
    return getIdentitiesByNode(outcome).values().stream()
        .reduce(new IdentitySet(), IdentitySet::union);
  }

  /** Returns the writes with {@code outcome}, sorted by node. Callers must not modify the sets. */
  public Map<String, IdentitySet> getIdentitiesByNode(Outcome outcome) {
    Map<String, IdentitySet> result = new TreeMap<>();
    groups.forEach(
        (group, identities) -> {
          if (group.outcome() == outcome) {
            result.put(group.node(), identities);
          }
        });
    return result;
  }

  /**
   * Returns the maximal ranges of all writes, ordered by client ID and sequence number. The
   * stream's iterator buffers all ranges of a client; {@code forEachOrdered} buffers none.
   */
  public Stream<OutcomeRange> streamRanges() {
    return streamRanges(issued);
  }

  /** Like {@link #streamRanges()}, restricted to {@code selection}. */
  public Stream<OutcomeRange> streamRanges(IdentitySet selection) {
    return Arrays.stream(selection.getClientIds())
        .boxed()
        .flatMap(clientId -> mergeGroups(clientId, selection.getRanges(clientId)));
  }

  /** Lazily merges the sorted ranges that each group has of one client. */
  private Stream<OutcomeRange> mergeGroups(int clientId, RangeSet selection) {
    record Head(Group group, RangeSet.Range range, Iterator<RangeSet.Range> successors) {}

    Queue<Head> heads = new PriorityQueue<>(Comparator.comparingLong(head -> head.range().first()));
    BiConsumer<Group, Iterator<RangeSet.Range>> enqueueNext =
        (group, ranges) -> {
          if (ranges.hasNext()) {
            heads.add(new Head(group, ranges.next(), ranges));
          }
        };
    groups.forEach(
        (group, identities) ->
            enqueueNext.accept(
                group, identities.getRanges(clientId).intersect(selection).iterateRanges()));
    return Stream.iterate(
            heads.poll(),
            Objects::nonNull,
            head -> {
              enqueueNext.accept(head.group(), head.successors());
              return heads.poll();
            })
        .map(
            head ->
                new OutcomeRange(
                    clientId,
                    head.range().first(),
                    head.range().last(),
                    head.group().outcome(),
                    head.group().node()));
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Outcomes other
        && groups.equals(other.groups)
        && acksByOrigin.equals(other.acksByOrigin);
  }

  @Override
  public int hashCode() {
    return groups.hashCode();
  }
}
