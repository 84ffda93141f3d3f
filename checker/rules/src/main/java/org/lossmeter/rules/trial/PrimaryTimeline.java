package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Terms;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * The primaries between two times. Each origin of an ack is a primary, whether or not a poll saw
 * it. The polls add its promotion, the order of the promotions, and the primaries without an ack.
 * The rules, the selectors, the triggers and the causes of a loss all use this class. Immutable.
 */
public final class PrimaryTimeline {
  private final RoleHistory history;
  private final long fromMillis;
  private final long untilMillis;
  private final List<PrimaryInterval> intervals = new ArrayList<>();
  private final List<RoleObservation> promotions;
  private final Map<AckOrigin, List<RoleObservation>> promotionsByOrigin = new TreeMap<>();

  /** False if the adapter's connections and statuses name a process in different ways. */
  private final boolean identitiesComparable;

  /** Creates the timeline of a caller that does not replay the ledger. */
  public PrimaryTimeline(RoleHistory history, long fromMillis, long untilMillis) {
    this(history, fromMillis, untilMillis, Set.of());
  }

  /** {@code origins} are those of the acks between the two times. */
  public PrimaryTimeline(
      RoleHistory history, long fromMillis, long untilMillis, Collection<AckOrigin> origins) {
    this.history = history;
    this.fromMillis = fromMillis;
    this.untilMillis = untilMillis;
    history
        .findLastPrimary(fromMillis)
        .ifPresent(first -> intervals.add(new PrimaryInterval(first, first.millis())));
    for (RoleHistory.State state : history.listStates(fromMillis, untilMillis)) {
      for (RoleObservation primary : state.primaries()) {
        if (startsInterval(primary, state)) {
          intervals.add(new PrimaryInterval(primary, state.millis()));
        }
      }
    }
    promotions = collectPromotions();
    identitiesComparable =
        origins.stream()
            .anyMatch(
                origin ->
                    promotions.stream()
                        .anyMatch(
                            promotion ->
                                promotion.processIdentity().equals(origin.processIdentity())));
    origins.forEach(origin -> promotionsByOrigin.put(origin, matchPromotions(origin)));
  }

  /** Returns the part of this timeline up to and including {@code millis}. */
  public PrimaryTimeline truncateAt(long millis) {
    return new PrimaryTimeline(history, fromMillis, millis, promotionsByOrigin.keySet());
  }

  RoleHistory getHistory() {
    return history;
  }

  long getEndMillis() {
    return untilMillis;
  }

  /** Returns the intervals in order, from that of the primary at the start. */
  public List<PrimaryInterval> listIntervals() {
    return List.copyOf(intervals);
  }

  public Optional<PrimaryInterval> findLatestInterval() {
    return intervals.stream().reduce((first, second) -> second);
  }

  /** Returns the primary at the start, and then every other observed one in order of time. */
  public List<RoleObservation> listPromotions() {
    return promotions;
  }

  /** Returns the nodes of the intervals, without consecutive repetitions. */
  public List<String> listSuccession() {
    return IntStream.range(0, intervals.size())
        .filter(index -> index == 0 || !getNode(index).equals(getNode(index - 1)))
        .mapToObj(this::getNode)
        .toList();
  }

  /** Returns the promotions that held the role in turn. It omits a deposed primary's return. */
  public List<RoleObservation> listHolders() {
    return intervals.stream()
        .filter(interval -> !isDeposed(interval))
        .map(PrimaryInterval::promotion)
        .toList();
  }

  /**
   * Returns the primary that holds the role, even if it has failed since. A deposed primary does
   * not regain it by outlasting its successor, and a restarted one only while no successor is
   * writable.
   */
  public Optional<RoleObservation> findCurrentPrimary() {
    return Stream.concat(
            listHolders().stream().reduce((first, second) -> second).stream(),
            history.listPrimaries(untilMillis).stream())
        .reduce((holder, writable) -> isSuccessor(writable, holder) ? writable : holder);
  }

  /** Returns the last other node that held the role before {@link #findCurrentPrimary}. */
  public Optional<String> findFormerPrimary() {
    Optional<String> current = findCurrentPrimary().map(RoleObservation::node);
    return listHolders().stream()
        .map(RoleObservation::node)
        .filter(node -> !current.equals(Optional.of(node)))
        .reduce((first, second) -> second);
  }

  /**
   * Returns the last promotion after {@code afterMillis} that the failover tool made. A primary
   * that is writable again after its restart is no such promotion.
   */
  public Optional<RoleObservation> findElectedPrimary(long afterMillis, boolean nodesReportTerms) {
    PrimaryTimeline earlier = truncateAt(afterMillis);
    long oldTerm = earlier.promotions.stream().mapToLong(RoleObservation::term).max().orElse(0);
    String oldNode = earlier.findCurrentPrimary().map(RoleObservation::node).orElse("");
    Predicate<RoleObservation> elected =
        nodesReportTerms
            ? promotion -> promotion.term() > oldTerm
            : promotion -> !promotion.node().equals(oldNode) && history.isElection(promotion);
    return history.listPromotions(afterMillis, untilMillis).stream()
        .filter(elected)
        .reduce((first, second) -> second);
  }

  /** Returns whether {@code promotion} got its role later than {@code other}. */
  public boolean isSuccessor(RoleObservation promotion, RoleObservation other) {
    return promotion.term() == other.term()
        ? history.findElectionMillis(promotion) > history.findElectionMillis(other)
        : promotion.term() > other.term();
  }

  /** Returns whether {@code promotion} needs the acks of {@code other}. */
  boolean isPredecessor(RoleObservation other, RoleObservation promotion) {
    return promotions.indexOf(other) < promotions.indexOf(promotion)
        || isSuccessor(promotion, other);
  }

  /**
   * Returns whether {@code interval} only continues a promotion that a successor had replaced. No
   * election or restart made it a new primary, so it needs its successor's acks only if the round
   * ends on it.
   */
  boolean isDeposed(PrimaryInterval interval) {
    List<RoleObservation> earlier =
        intervals.subList(0, intervals.indexOf(interval)).stream()
            .map(PrimaryInterval::promotion)
            .toList();
    return earlier.contains(interval.promotion())
        && earlier.stream().anyMatch(promotion -> isSuccessor(promotion, interval.promotion()));
  }

  public boolean isLatestDeposed() {
    return findLatestInterval().filter(this::isDeposed).isPresent();
  }

  /**
   * Returns whether one process held both promotions, and replicated from no node in between. A
   * term between theirs may have made it a replica for a time that no poll observed.
   */
  boolean isContinuous(RoleObservation first, RoleObservation second) {
    return first.equals(second)
        || (RoleHistory.isSameProcess(first, second)
            && isNextTerm(first.term(), second.term())
            && !history.mayHaveReplicated(first.node(), first.millis(), second.millis()));
  }

  /** Returns whether {@code promotion} is the restart of a primary that kept its role. */
  public boolean isRestart(RoleObservation promotion) {
    return promotions.stream()
        .takeWhile(earlier -> !earlier.equals(promotion))
        .anyMatch(
            earlier -> earlier.node().equals(promotion.node()) && !isSuccessor(promotion, earlier));
  }

  /**
   * Returns the promotions that may have sent the acks of {@code origin}, in order. It is empty if
   * no poll saw that primary.
   */
  public List<RoleObservation> listSenders(AckOrigin origin) {
    return promotionsByOrigin.getOrDefault(origin, List.of());
  }

  public List<AckOrigin> listOrigins() {
    return List.copyOf(promotionsByOrigin.keySet());
  }

  /** Returns the origins whose acks {@code promotion} may have sent. */
  public List<AckOrigin> listOrigins(RoleObservation promotion) {
    return selectOrigins(senders -> senders.contains(promotion));
  }

  /** Returns the primaries that only their acks reveal. */
  public List<AckOrigin> listUnobservedOrigins() {
    return selectOrigins(List::isEmpty);
  }

  /** Returns the origins whose list of senders meets {@code condition}. */
  List<AckOrigin> selectOrigins(Predicate<List<RoleObservation>> condition) {
    return promotionsByOrigin.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether {@code origin} tells the processes of its node apart. */
  boolean identifiesProcess(AckOrigin origin) {
    return identitiesComparable && !origin.processIdentity().isEmpty();
  }

  /**
   * Returns whether an election of the node would have changed {@code origin}. The built-in manager
   * fences a node before it elects it, and a fence ends the connections that report its term.
   */
  boolean identifiesElection(AckOrigin origin) {
    return identifiesProcess(origin)
        && origin.hasNumericTerm()
        && promotions.stream().allMatch(promotion -> promotion.term() > 0);
  }

  private String getNode(int index) {
    return intervals.get(index).getNode();
  }

  private boolean startsInterval(RoleObservation primary, RoleHistory.State state) {
    if (intervals.stream().noneMatch(interval -> interval.getNode().equals(primary.node()))) {
      return true;
    }
    RoleObservation latest = intervals.get(intervals.size() - 1).promotion();
    return latest.node().equals(primary.node())
        ? !latest.equals(primary)
        : hasReturned(primary, state);
  }

  /**
   * A former primary returns once it is the only writable node, or was elected again. A successor
   * that is merely unobserved may still be writable.
   */
  private boolean hasReturned(RoleObservation primary, RoleHistory.State state) {
    boolean elected =
        primary.term() == 0
            ? primary.equals(state.facts().role()) && history.isElection(primary)
            : primary.term() > state.facts().earlierTerm();
    return elected
        || (state.facts().gapStartMillis() == null && state.findSolePrimary().isPresent());
  }

  private List<RoleObservation> collectPromotions() {
    List<RoleObservation> holders = intervals.stream().map(PrimaryInterval::promotion).toList();
    Stream<RoleObservation> observed =
        Stream.of(
                holders,
                history.listPrimaries(fromMillis),
                history.listPromotions(fromMillis, untilMillis))
            .flatMap(List::stream)
            .sorted(Comparator.comparingLong(RoleObservation::millis));
    return Stream.concat(holders.stream().limit(1), observed).distinct().toList();
  }

  /**
   * A connection that outlives its primary's role keeps a stale origin, so later promotions of the
   * process may have sent its acks too.
   */
  private List<RoleObservation> matchPromotions(AckOrigin origin) {
    List<RoleObservation> senders = new ArrayList<>();
    for (RoleObservation promotion : promotions) {
      boolean named =
          identifiesProcess(origin)
              ? history.hasOrigin(promotion, origin)
              : promotion.node().equals(origin.node());
      boolean mayBeStale =
          !senders.isEmpty()
              && RoleHistory.isSameProcess(senders.get(0), promotion)
              && !(identifiesElection(origin) && history.isElection(promotion));
      if (named || mayBeStale) {
        senders.add(promotion);
      }
    }
    return senders.isEmpty() && identifiesElection(origin) ? listAdjacentTerms(origin) : senders;
  }

  /** A process that is elected twice in a row keeps its data, so either term stands for both. */
  private List<RoleObservation> listAdjacentTerms(AckOrigin origin) {
    long term = Long.parseLong(origin.term());
    return promotions.stream()
        .filter(promotion -> promotion.node().equals(origin.node()))
        .filter(promotion -> promotion.processIdentity().equals(origin.processIdentity()))
        .filter(
            promotion -> isNextTerm(promotion.term(), term) || isNextTerm(term, promotion.term()))
        .limit(1)
        .toList();
  }

  /** A {@code promote} step can put a term between those of two consecutive elections. */
  private boolean isNextTerm(long term, long laterTerm) {
    return term > 0
        && laterTerm > term
        && laterTerm <= Terms.computeNextElection(term)
        && promotions.stream().noneMatch(other -> other.term() > term && other.term() < laterTerm);
  }
}
