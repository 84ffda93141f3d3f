package org.lossmeter.rules.legacy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.Timeline;
import org.lossmeter.rules.legacy.LegacyTrial.Role;

/**
 * The sequence of primaries that version 0.3.0 derived from the role polls. Immutable.
 *
 * <p>A <em>promotion</em> is the poll result with which a node became writable, or was writable in
 * a new process or term. A primary that is silent for a while keeps its promotion.
 */
final class LegacyRoles {
  /** One poll interval and its timeout. */
  private static final long MAX_POLL_DELAY_MILLIS = 1_500;

  /** The time from {@code startMillis} in which {@code promotion} was the latest primary. */
  record PrimaryInterval(Role promotion, long startMillis) {
    String getNode() {
      return promotion.node();
    }

    /** Returns whether the node had been writable since an earlier time, beside another primary. */
    boolean isResumed() {
      return startMillis != promotion.millis();
    }
  }

  /**
   * The cluster after the poll result {@code role}.
   *
   * @param primaries the promotion of each writable node
   * @param inGap whether some node is unobserved
   * @param earlierTerm the highest term of a writable node before {@code role}
   */
  private record State(Role role, List<Role> primaries, boolean inGap, long earlierTerm) {
    long getMillis() {
      return role.millis();
    }
  }

  private final Timeline<State> states = new Timeline<>(State::getMillis);
  private final Timeline<Role> promotions = new Timeline<>(Role::millis);

  /** The promotions of nodes that were last seen as a replica. */
  private final Set<Role> elections = new HashSet<>();

  private final Map<String, Role> latestByNode = new TreeMap<>();

  /** {@code roles} is ordered by time. */
  LegacyRoles(List<Role> roles) {
    Map<String, Role> promotionByNode = new TreeMap<>();
    Map<String, Role> writable = new TreeMap<>();
    long highestTerm = 0;
    for (Role role : roles) {
      latestByNode.put(role.node(), role);
      writable.remove(role.node());
      if (role.isReplica()) {
        promotionByNode.remove(role.node());
      } else if (role.isPrimary()) {
        Role promotion = promotionByNode.get(role.node());
        if (promotion == null) {
          elections.add(role);
        }
        if (promotion == null
            || promotion.term() != role.term()
            || !promotion.hasSameProcess(role)) {
          promotion = role;
          promotionByNode.put(role.node(), role);
          promotions.add(role);
        }
        writable.put(role.node(), promotion);
      }
      boolean inGap = latestByNode.values().stream().anyMatch(Role::isUnobserved);
      states.add(new State(role, List.copyOf(writable.values()), inGap, highestTerm));
      highestTerm = Math.max(highestTerm, role.isPrimary() ? role.term() : 0);
    }
  }

  Set<String> listNodes() {
    return latestByNode.keySet();
  }

  /** Returns the promotions after {@code afterMillis}, up to and including {@code untilMillis}. */
  List<Role> listPromotions(long afterMillis, long untilMillis) {
    return promotions.listBetween(afterMillis, untilMillis);
  }

  /** Returns the intervals in order, from that of the primary at {@code fromMillis}. */
  List<PrimaryInterval> listIntervals(long fromMillis, long untilMillis) {
    List<PrimaryInterval> intervals = new ArrayList<>();
    states
        .findLast(fromMillis, state -> state.primaries().size() == 1)
        .map(state -> state.primaries().get(0))
        .ifPresent(first -> intervals.add(new PrimaryInterval(first, first.millis())));
    for (State state : states.listBetween(fromMillis, untilMillis)) {
      for (Role primary : state.primaries()) {
        if (startsInterval(primary, state, intervals)) {
          intervals.add(new PrimaryInterval(primary, state.getMillis()));
        }
      }
    }
    return intervals;
  }

  /** Returns the nodes of {@link #listIntervals}, without consecutive repetitions. */
  List<String> listSuccession(long fromMillis, long untilMillis) {
    List<String> nodes = new ArrayList<>();
    for (PrimaryInterval interval : listIntervals(fromMillis, untilMillis)) {
      if (nodes.isEmpty() || !nodes.get(nodes.size() - 1).equals(interval.getNode())) {
        nodes.add(interval.getNode());
      }
    }
    return nodes;
  }

  /** A former primary returns once it is the only writable node, or was elected again. */
  private boolean startsInterval(Role primary, State state, List<PrimaryInterval> earlier) {
    if (earlier.stream().noneMatch(interval -> interval.getNode().equals(primary.node()))) {
      return true;
    }
    Role latest = earlier.get(earlier.size() - 1).promotion();
    if (latest.node().equals(primary.node())) {
      return !latest.equals(primary);
    }
    boolean elected =
        primary.term() == 0
            ? primary.equals(state.role()) && elections.contains(primary)
            : primary.term() > state.earlierTerm();
    return elected || (!state.inGap() && state.primaries().size() == 1);
  }

  /** Returns whether one process held both intervals, and replicated from no node in between. */
  boolean isContinuous(PrimaryInterval first, PrimaryInterval second) {
    return first.promotion().hasSameProcess(second.promotion())
        && second.promotion().term() <= first.promotion().term() + 1
        && streamRoles(first.getNode(), first.startMillis(), second.startMillis())
            .noneMatch(role -> role.isReplica() && (role.upstream() != null || role.term() == 0));
  }

  /** Returns whether {@code promotion} replaced {@code other}. */
  boolean isSuccessor(Role promotion, Role other) {
    return promotion.term() == other.term()
        ? findElectionMillis(promotion) > findElectionMillis(other)
        : promotion.term() > other.term();
  }

  /** Returns when the node of {@code promotion} got its role, which a restart may have kept. */
  long findElectionMillis(Role promotion) {
    return findRole(promotion.node(), promotion.millis(), elections::contains)
        .orElse(promotion)
        .millis();
  }

  /** A promotion is observed late, but follows the previous poll result of its node. */
  long findEarliestStart(PrimaryInterval interval) {
    return interval.isResumed()
        ? interval.startMillis()
        : findRole(interval.getNode(), interval.startMillis() - 1, role -> true)
            .map(Role::millis)
            .orElse(Long.MIN_VALUE);
  }

  /**
   * Returns whether the process of {@code promotion} ran without replying from {@code millis} on.
   */
  boolean mayHaveBeenHidden(Role promotion, long millis) {
    return findRole(promotion.node(), promotion.millis() - 1, role -> true)
            .filter(role -> !role.hasReplied() && role.millis() - MAX_POLL_DELAY_MILLIS <= millis)
            .isPresent()
        && findLastReply(promotion.node(), promotion.millis() - 1)
            .filter(promotion::hasSameProcess)
            .isPresent();
  }

  /**
   * Returns whether {@code promotion} is the last reply of a node that is silent at {@code millis}.
   */
  boolean isSilentPrimary(Role promotion, long millis) {
    return states
            .findLast(millis, state -> true)
            .filter(state -> state.primaries().contains(promotion))
            .isEmpty()
        && findLastReply(promotion.node(), millis)
            .filter(role -> role.isPrimary() && role.hasSameProcess(promotion))
            .isPresent();
  }

  /** Returns the next reply of {@code node} if its process also sent the last by {@code millis}. */
  Optional<Role> findReplyOfSameProcess(String node, long millis) {
    return findLastReply(node, millis)
        .flatMap(
            before ->
                streamRoles(node, millis, Long.MAX_VALUE)
                    .filter(Role::hasReplied)
                    .findFirst()
                    .filter(before::hasSameProcess));
  }

  /**
   * Returns whether each term after {@code before}, up to {@code lastTerm}, elected another node.
   */
  boolean haveTermsElectedOthers(Role before, long lastTerm) {
    long electionCount =
        listPromotions(before.millis(), Long.MAX_VALUE).stream()
            .filter(promotion -> !promotion.node().equals(before.node()))
            .mapToLong(Role::term)
            .filter(term -> term > before.term() && term <= lastTerm)
            .distinct()
            .count();
    return before.term() > 0 && electionCount == lastTerm - before.term();
  }

  boolean wasWritable(String node, long fromMillis, long untilMillis) {
    return states.listInForce(fromMillis, untilMillis).stream()
        .flatMap(state -> state.primaries().stream())
        .anyMatch(primary -> primary.node().equals(node));
  }

  boolean isReplying(String node, long millis) {
    return findRole(node, millis, role -> true).filter(Role::hasReplied).isPresent();
  }

  Optional<Role> findLastReply(String node, long millis) {
    return findRole(node, millis, Role::hasReplied);
  }

  private Optional<Role> findRole(String node, long millis, Predicate<Role> condition) {
    return states
        .findLast(millis, state -> state.role().node().equals(node) && condition.test(state.role()))
        .map(State::role);
  }

  private Stream<Role> streamRoles(String node, long afterMillis, long untilMillis) {
    return states.listBetween(afterMillis, untilMillis).stream()
        .map(State::role)
        .filter(role -> role.node().equals(node));
  }
}
