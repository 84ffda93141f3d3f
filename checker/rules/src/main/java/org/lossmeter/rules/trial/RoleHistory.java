package org.lossmeter.rules.trial;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.Timeline;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleIndex;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;

/**
 * Looks up what the role polls saw. {@link PrimaryTimeline} orders the primaries. Immutable.
 *
 * <p>A <em>promotion</em> is the observation with which a node became writable, or was writable in
 * a new process or term. A primary that is silent for a while keeps its promotion.
 */
public final class RoleHistory {
  /** The cluster after one observation. {@code primaries} holds each writable node's promotion. */
  record State(long millis, List<RoleObservation> primaries, RoleIndex.Entry facts) {
    Optional<RoleObservation> findSolePrimary() {
      return primaries.size() == 1 ? Optional.of(primaries.get(0)) : Optional.empty();
    }

    /** Returns the primary towards whose settle time this state counts. */
    Optional<RoleObservation> findStablePrimary() {
      return allowsElection() ? Optional.empty() : findSolePrimary();
    }

    boolean allowsElection() {
      return facts.electing() || facts.gapStartMillis() != null;
    }

    /** An election or another primary ends a settlement, but silence does not. */
    boolean keepsSettled(RoleObservation settled) {
      return !facts.electing() && primaries.stream().allMatch(settled::equals);
    }
  }

  /** The end of a process is observed within this time: one poll interval and its timeout. */
  private static final long MAX_POLL_DELAY_MILLIS = 1_500;

  private final Timeline<State> states = new Timeline<>(State::millis);
  private final Timeline<RoleObservation> promotions = new Timeline<>(RoleObservation::millis);

  /** The promotions of nodes that had been a replica, and so did not keep their role. */
  private final Map<String, Timeline<RoleObservation>> electionsByNode = new HashMap<>();

  /** The poll in which a promotion's process had discarded its {@code originTerm}. */
  private final Map<RoleObservation, RoleObservation> resetByPromotion = new HashMap<>();

  final RoleIndex roles;

  /** {@code observations} is ordered by time. */
  public RoleHistory(List<RoleObservation> observations) {
    roles = new RoleIndex(observations);
    Map<String, RoleObservation> promotionByNode = new TreeMap<>();
    Map<String, RoleObservation> writable = new TreeMap<>();
    for (RoleIndex.Entry entry : roles.listEntries()) {
      RoleObservation role = entry.role();
      writable.remove(role.node());
      if (role.role() == NodeRole.REPLICA) {
        promotionByNode.remove(role.node());
      } else if (role.role() == NodeRole.PRIMARY) {
        RoleObservation promotion = promotionByNode.get(role.node());
        boolean newOriginTerm =
            promotion != null
                && isSameProcess(promotion, role)
                && !promotion.originTerm().equals(role.originTerm());
        if (newOriginTerm && role.originTerm().equals(RoleObservation.INITIAL_ORIGIN_TERM)) {
          resetByPromotion.put(promotion, role);
          newOriginTerm = false;
        }
        if (promotion == null || newOriginTerm) {
          electionsByNode
              .computeIfAbsent(role.node(), node -> new Timeline<>(RoleObservation::millis))
              .add(role);
        }
        if (promotion == null
            || newOriginTerm
            || promotion.term() != role.term()
            || !isSameProcess(promotion, role)) {
          promotion = role;
          promotionByNode.put(role.node(), role);
          promotions.add(role);
        }
        writable.put(role.node(), promotion);
      }
      states.add(new State(role.millis(), List.copyOf(writable.values()), entry));
    }
  }

  public Set<String> listNodes() {
    return roles.listNodes();
  }

  /** Returns the promotions after {@code afterMillis}, up to and including {@code untilMillis}. */
  public List<RoleObservation> listPromotions(long afterMillis, long untilMillis) {
    return promotions.listBetween(afterMillis, untilMillis);
  }

  /** Returns the promotion of each node that is writable at {@code millis}. */
  public List<RoleObservation> listPrimaries(long millis) {
    return states.findLast(millis, state -> true).map(State::primaries).orElse(List.of());
  }

  /** Returns the promotion of the last node that was the only writable one by {@code millis}. */
  public Optional<RoleObservation> findLastPrimary(long millis) {
    return states
        .findLast(millis, state -> state.findSolePrimary().isPresent())
        .flatMap(State::findSolePrimary);
  }

  /** Returns the primary at the reference step. An earlier promotion is no reaction to it. */
  public Optional<RoleObservation> findOldPrimary(RoundObservation round) {
    return round.findReferenceStep().flatMap(step -> findLastPrimary(step.startMillis()));
  }

  /**
   * Returns the promotion on which the cluster has settled by {@code untilMillis}: its node was the
   * only writable one for {@code settleMillis} after {@code fromMillis}, with no election and no
   * gap in the observations. A later election or other primary undoes that, but silence does not.
   */
  public Optional<RoleObservation> findSettledPrimary(
      long fromMillis, long untilMillis, long settleMillis) {
    return findSettlement(fromMillis, untilMillis, settleMillis)
        .filter(listPrimaries(untilMillis)::contains);
  }

  /** Like {@link #findSettledPrimary}, but the node may be unobserved at {@code untilMillis}. */
  Optional<RoleObservation> findSettlement(long fromMillis, long untilMillis, long settleMillis) {
    List<State> interval = states.listInForce(fromMillis, untilMillis);
    Optional<RoleObservation> settled = Optional.empty();
    Optional<RoleObservation> stable = Optional.empty();
    long stableSinceMillis = fromMillis;
    for (int index = 0; index < interval.size(); index++) {
      State state = interval.get(index);
      settled = settled.filter(state::keepsSettled);
      if (!state.findStablePrimary().equals(stable)) {
        stable = state.findStablePrimary();
        stableSinceMillis = Math.max(fromMillis, state.millis());
      }
      long endMillis = index + 1 < interval.size() ? interval.get(index + 1).millis() : untilMillis;
      if (stable.isPresent() && endMillis - stableSinceMillis >= settleMillis) {
        settled = stable;
      }
    }
    return settled.filter(
        primary ->
            findObservation(primary.node(), untilMillis, role -> role.role() != NodeRole.UNOBSERVED)
                .filter(role -> role.role() == NodeRole.PRIMARY)
                .isPresent());
  }

  /**
   * Returns {@code millis}, or the millisecond before it if only a gap starts there. A gap starts
   * at the last time that its controller had saved, which was still observed.
   */
  long findObservedEnd(long millis) {
    List<State> changes = states.listBetween(millis - 1, millis);
    boolean gapStarts =
        !changes.isEmpty()
            && changes.stream()
                .allMatch(state -> state.facts().role().role() == NodeRole.UNOBSERVED);
    return gapStarts ? millis - 1 : millis;
  }

  /** Returns whether {@code primary} is the only one at the end, with no promotion in between. */
  public boolean isUninterrupted(RoleObservation primary, long fromMillis, long untilMillis) {
    return listPrimaries(untilMillis).equals(List.of(primary))
        && listPromotions(fromMillis, untilMillis).isEmpty();
  }

  /**
   * Returns whether {@code promotion} is an election, and some node has reported a primary in a
   * higher term. The polls can see two elections in the wrong order.
   */
  public boolean isSupersededElection(RoleObservation promotion) {
    return promotion.term() > 0
        && isElection(promotion)
        && listNodes().stream()
            .flatMap(
                node -> findObservation(node, Long.MAX_VALUE, RoleHistory::showsPrimary).stream())
            .anyMatch(role -> role.term() > promotion.term());
  }

  /** A fenced node reports the term of an election that may have promoted no node. */
  private static boolean showsPrimary(RoleObservation role) {
    return role.role() == NodeRole.PRIMARY || role.upstream() != null;
  }

  /**
   * Returns whether the process of {@code promotion} ran, but answered no poll, from {@code millis}
   * on.
   */
  boolean mayHaveBeenHidden(RoleObservation promotion, long millis) {
    return findObservation(promotion.node(), promotion.millis() - 1, role -> true)
            .filter(role -> !hasReplied(role) && role.millis() - MAX_POLL_DELAY_MILLIS <= millis)
            .isPresent()
        && findObservation(promotion.node(), promotion.millis() - 1, RoleHistory::hasReplied)
            .filter(role -> isSameProcess(role, promotion))
            .isPresent();
  }

  /** Returns the states after {@code afterMillis}, up to and including {@code untilMillis}. */
  List<State> listStates(long afterMillis, long untilMillis) {
    return states.listBetween(afterMillis, untilMillis);
  }

  /** Returns whether the node of {@code promotion} had been a replica or fenced just before. */
  public boolean isElection(RoleObservation promotion) {
    return findElection(promotion).equals(Optional.of(promotion));
  }

  /** Returns whether a poll during {@code promotion} saw the primary that {@code origin} names. */
  boolean hasOrigin(RoleObservation promotion, AckOrigin origin) {
    return promotion.isPrimaryOf(origin)
        || resetByPromotion.getOrDefault(promotion, promotion).isPrimaryOf(origin);
  }

  boolean mayHaveReplicated(String node, long afterMillis, long untilMillis) {
    return streamObservations(node, afterMillis, untilMillis).anyMatch(RoleHistory::mayReplicate);
  }

  boolean wasUnreachable(String node, long fromMillis, long untilMillis) {
    return streamInForce(node, fromMillis, untilMillis)
        .anyMatch(role -> role.role() == NodeRole.UNREACHABLE);
  }

  /** Like {@link #wasUnreachable}, and also true after a gap in the polls. */
  boolean hasMissedPolls(String node, long fromMillis, long untilMillis) {
    return !streamInForce(node, fromMillis, untilMillis).allMatch(RoleHistory::hasReplied);
  }

  /** Returns whether one process of {@code node} replied by the first time and at the second. */
  boolean keepsProcess(String node, long fromMillis, long untilMillis) {
    return isReplying(node, untilMillis)
        && findLastReply(node, fromMillis)
            .map(RoleObservation::processIdentity)
            .equals(findLastReply(node, untilMillis).map(RoleObservation::processIdentity));
  }

  /**
   * Returns whether {@code node} replied as a primary until a gap in the polls, and never again.
   */
  boolean hasExitInGap(String node, long fromMillis, long untilMillis) {
    return streamInForce(node, fromMillis, untilMillis)
        .filter(role -> role.role() == NodeRole.UNOBSERVED)
        .anyMatch(
            gap ->
                listPrimaries(gap.millis() - 1).stream()
                        .anyMatch(primary -> primary.node().equals(node))
                    && !isSurvivingPrimary(node, gap.millis()));
  }

  /** Returns whether the process that {@code node} had at the start replied after the end. */
  boolean hasOutlived(String node, long startMillis, long endMillis) {
    return findNextReply(node, endMillis + MAX_POLL_DELAY_MILLIS)
        .flatMap(
            reply ->
                findLastReply(node, startMillis).filter(before -> isSameProcess(before, reply)))
        .isPresent();
  }

  private Stream<RoleObservation> streamInForce(String node, long fromMillis, long untilMillis) {
    return Stream.concat(
        findObservation(node, fromMillis, role -> true).stream(),
        streamObservations(node, fromMillis, untilMillis));
  }

  /** A node with a term and no upstream is fenced. Without a term, its upstream may be unknown. */
  private static boolean mayReplicate(RoleObservation role) {
    return role.role() == NodeRole.REPLICA && (role.upstream() != null || role.term() == 0);
  }

  static boolean isSameProcess(RoleObservation first, RoleObservation second) {
    return first.node().equals(second.node())
        && first.processIdentity().equals(second.processIdentity());
  }

  /** Returns whether {@code node} last replied as a primary whose process replied again later. */
  boolean isSurvivingPrimary(String node, long millis) {
    return findObservation(node, millis, RoleHistory::hasReplied)
        .filter(before -> before.role() == NodeRole.PRIMARY)
        .flatMap(
            before -> findNextReply(node, millis).filter(after -> isSameProcess(before, after)))
        .isPresent();
  }

  private Optional<RoleObservation> findObservation(
      String node, long millis, Predicate<RoleObservation> condition) {
    return states
        .findLast(
            millis,
            state ->
                state.facts().role().node().equals(node) && condition.test(state.facts().role()))
        .map(state -> state.facts().role());
  }

  private Stream<RoleObservation> streamObservations(
      String node, long afterMillis, long untilMillis) {
    return states
        .streamBetween(afterMillis, untilMillis)
        .map(state -> state.facts().role())
        .filter(role -> role.node().equals(node));
  }

  private static boolean hasReplied(RoleObservation role) {
    return role.role() == NodeRole.PRIMARY || role.role() == NodeRole.REPLICA;
  }

  /**
   * A promotion is observed late, but follows the previous observation of its node. A failed poll
   * shows no such thing about a process that already ran.
   */
  long findEarliestStart(RoleObservation promotion) {
    long beforeMillis = promotion.millis() - 1;
    return findLastReply(promotion.node(), beforeMillis)
            .filter(reply -> isSameProcess(reply, promotion))
            .isPresent()
        ? findLastContact(promotion.node(), beforeMillis)
        : findObservation(promotion.node(), beforeMillis, role -> true)
            .map(RoleObservation::millis)
            .orElse(Long.MIN_VALUE);
  }

  /** Returns a time at which the last reply of {@code node} by {@code millis} still held. */
  private long findLastContact(String node, long millis) {
    return findLastReply(node, millis)
        .map(
            reply ->
                streamObservations(node, reply.millis(), millis)
                    .findFirst()
                    .map(
                        silence ->
                            Math.max(reply.millis(), silence.millis() - MAX_POLL_DELAY_MILLIS))
                    .orElse(reply.millis()))
        .orElse(Long.MIN_VALUE);
  }

  /** Returns whether {@code later} may have begun before {@code earlier}, which was seen first. */
  boolean mayHaveStartedBefore(RoleObservation later, RoleObservation earlier) {
    if (findLastContact(later.node(), later.millis() - 1) > earlier.millis()) {
      return false;
    }
    return !isReplying(later.node(), later.millis() - 1)
        || (later.millis() - MAX_POLL_DELAY_MILLIS <= earlier.millis()
            && listPrimaries(later.millis()).contains(earlier));
  }

  /**
   * Returns whether {@code node} was seen writable in the interval, or kept that role in silence.
   */
  boolean mayBeWritable(String node, long fromMillis, long untilMillis) {
    return streamInForce(node, fromMillis, untilMillis)
            .anyMatch(role -> role.role() == NodeRole.PRIMARY)
        || isSurvivingPrimary(node, fromMillis);
  }

  boolean isReplying(String node, long millis) {
    return findObservation(node, millis, role -> true).filter(RoleHistory::hasReplied).isPresent();
  }

  /** Returns the earliest time at which {@code node}, which is silent now, stopped replying. */
  long findEarliestSilence(String node) {
    long replyMillis = findLastReply(node, Long.MAX_VALUE).orElseThrow().millis();
    return streamObservations(node, replyMillis, Long.MAX_VALUE)
            .mapToLong(RoleObservation::millis)
            .findFirst()
            .orElse(replyMillis)
        - MAX_POLL_DELAY_MILLIS;
  }

  Optional<RoleObservation> findLastReply(String node, long millis) {
    return findObservation(node, millis, RoleHistory::hasReplied);
  }

  private Optional<RoleObservation> findNextReply(String node, long afterMillis) {
    return streamObservations(node, afterMillis, Long.MAX_VALUE)
        .filter(RoleHistory::hasReplied)
        .findFirst();
  }

  /**
   * Returns whether the node of {@code promotion} is silent at {@code millis}, and last replied
   * with it.
   */
  boolean isLastReply(RoleObservation promotion, long millis) {
    return !listPrimaries(millis).contains(promotion)
        && findObservation(promotion.node(), millis, RoleHistory::hasReplied)
            .filter(role -> role.role() == NodeRole.PRIMARY && isSameProcess(role, promotion))
            .isPresent();
  }

  /** Returns when a poll first found the node of {@code promotion} silent, demoted or restarted. */
  Optional<Long> findInterruption(RoleObservation promotion) {
    return findOtherState(promotion, role -> role.role() != NodeRole.UNOBSERVED);
  }

  /** Returns when the node of {@code promotion} first replied as a replica or a new process. */
  Optional<Long> findContradictingReply(RoleObservation promotion) {
    return findOtherState(promotion, RoleHistory::hasReplied);
  }

  private Optional<Long> findOtherState(
      RoleObservation promotion, Predicate<RoleObservation> condition) {
    return streamObservations(promotion.node(), promotion.millis(), Long.MAX_VALUE)
        .filter(condition)
        .filter(role -> role.role() != NodeRole.PRIMARY || !isSameProcess(role, promotion))
        .map(RoleObservation::millis)
        .findFirst();
  }

  /** Returns the first time of the interval with an election, or with a gap in the polls. */
  Optional<Long> findPossibleElection(long fromMillis, long untilMillis) {
    return states.listInForce(fromMillis, untilMillis).stream()
        .filter(State::allowsElection)
        .map(state -> Math.max(fromMillis, state.millis()))
        .findFirst();
  }

  /**
   * Returns the start of the first election after that of {@code promotion}, which may be seen
   * late.
   */
  Optional<Long> findNextElection(RoleObservation promotion, long untilMillis) {
    return states.listInForce(promotion.millis() + MAX_POLL_DELAY_MILLIS, untilMillis).stream()
        .dropWhile(State::allowsElection)
        .filter(state -> state.facts().electing())
        .map(State::millis)
        .findFirst();
  }

  /** Returns when the node of {@code promotion} got its role, which a restart may have kept. */
  long findElectionMillis(RoleObservation promotion) {
    return findElection(promotion).orElse(promotion).millis();
  }

  private Optional<RoleObservation> findElection(RoleObservation promotion) {
    return Optional.ofNullable(electionsByNode.get(promotion.node()))
        .flatMap(elections -> elections.findLast(promotion.millis(), election -> true));
  }
}
