package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.lossmeter.common.Timeline;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleIndex;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;

/**
 * Answers questions about the observed roles. Immutable.
 *
 * <p>A <em>promotion</em> is the observation with which a node became writable, or was writable in
 * a new process or term. A primary that is silent for a while keeps its promotion.
 */
public final class RoleHistory {
  /** The cluster after one observation. {@code primaries} holds each writable node's promotion. */
  private record State(long millis, List<RoleObservation> primaries, RoleIndex.Entry facts) {}

  private final Timeline<State> states = new Timeline<>(State::millis);
  private final Timeline<RoleObservation> promotions = new Timeline<>(RoleObservation::millis);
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
        if (promotion == null
            || promotion.term() != role.term()
            || !promotion.processIdentity().equals(role.processIdentity())) {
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
        .findLast(millis, state -> state.primaries().size() == 1)
        .map(state -> state.primaries().get(0));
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
    List<State> interval = states.listInForce(fromMillis, untilMillis);
    RoleObservation settled = null;
    RoleObservation stable = null;
    long stableSinceMillis = fromMillis;
    for (int index = 0; index < interval.size(); index++) {
      State state = interval.get(index);
      RoleObservation primary = state.primaries().size() == 1 ? state.primaries().get(0) : null;
      boolean electing = state.facts().electing();
      if (electing || !(state.primaries().isEmpty() || Objects.equals(primary, settled))) {
        settled = null;
      }
      RoleObservation candidate =
          electing || state.facts().gapStartMillis() != null ? null : primary;
      if (!Objects.equals(candidate, stable)) {
        stable = candidate;
        stableSinceMillis = Math.max(fromMillis, state.millis());
      }
      long endMillis = index + 1 < interval.size() ? interval.get(index + 1).millis() : untilMillis;
      if (stable != null && endMillis - stableSinceMillis >= settleMillis) {
        settled = stable;
      }
    }
    return Optional.ofNullable(settled).filter(listPrimaries(untilMillis)::contains);
  }

  /**
   * Returns the nodes that held the primary's role in turn, from the one at {@code fromMillis}. A
   * former primary returns only once it is the only writable node or has the highest term.
   */
  public List<String> listSuccession(long fromMillis, long untilMillis) {
    List<String> succession = new ArrayList<>();
    findLastPrimary(fromMillis).ifPresent(primary -> succession.add(primary.node()));
    for (State state : states.listBetween(fromMillis, untilMillis)) {
      for (RoleObservation primary : state.primaries()) {
        int lastIndex = succession.lastIndexOf(primary.node());
        boolean tookOver =
            state.primaries().size() == 1 || primary.term() > state.facts().earlierTerm();
        if (lastIndex < 0 || (tookOver && lastIndex < succession.size() - 1)) {
          succession.add(primary.node());
        }
      }
    }
    return succession;
  }

  /**
   * Returns whether a former primary may have returned unobserved between the two times: terms were
   * skipped or, without terms, a gap in the observations lasted longer than {@code maxGapMillis}.
   */
  boolean mayHidePrimary(long fromMillis, long untilMillis, long maxGapMillis) {
    RoleObservation first = findLastPrimary(fromMillis).orElse(null);
    if (first == null || first.term() == 0) {
      return roles.measureLongestGap(fromMillis, untilMillis) > maxGapMillis;
    }
    TreeMap<Long, String> nodeByTerm = new TreeMap<>(Map.of(first.term(), first.node()));
    listPromotions(fromMillis, untilMillis).stream()
        .filter(promotion -> promotion.term() > first.term())
        .forEach(promotion -> nodeByTerm.put(promotion.term(), promotion.node()));
    long termCount = nodeByTerm.lastKey() - first.term() + 1;
    // One unseen term between two different nodes cannot be a return.
    boolean singleFailover =
        termCount == 3 && !nodeByTerm.lastEntry().getValue().equals(first.node());
    return termCount > nodeByTerm.size() && !singleFailover;
  }
}
