package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * Answers questions about the observed roles. Immutable.
 *
 * <p>A <em>promotion</em> is the observation with which a node became writable, or was writable in
 * a new process or term. A primary that is silent for a while keeps its promotion.
 */
public final class RoleHistory {
  /** The cluster after one observation. {@code primaries} holds each writable node's promotion. */
  private record State(
      long millis, List<RoleObservation> primaries, boolean electing, boolean unobserved) {}

  private final List<RoleObservation> observations;
  private final List<RoleObservation> promotions = new ArrayList<>();
  private final List<State> states = new ArrayList<>();

  /** {@code observations} is ordered by time. */
  public RoleHistory(List<RoleObservation> observations) {
    this.observations = List.copyOf(observations);
    Map<String, RoleObservation> latest = new TreeMap<>();
    Map<String, RoleObservation> promotionByNode = new TreeMap<>();
    Map<String, RoleObservation> writable = new TreeMap<>();
    for (RoleObservation observation : observations) {
      String node = observation.node();
      latest.put(node, observation);
      writable.remove(node);
      if (observation.role() == NodeRole.REPLICA) {
        promotionByNode.remove(node);
      } else if (observation.role() == NodeRole.PRIMARY) {
        RoleObservation promotion = promotionByNode.get(node);
        if (promotion == null
            || promotion.term() != observation.term()
            || !promotion.processIdentity().equals(observation.processIdentity())) {
          promotion = observation;
          promotionByNode.put(node, promotion);
          promotions.add(promotion);
        }
        writable.put(node, promotion);
      }
      states.add(
          new State(
              observation.millis(),
              List.copyOf(writable.values()),
              latest.values().stream().anyMatch(RoleObservation::electing),
              latest.values().stream().anyMatch(last -> last.role() == NodeRole.UNOBSERVED)));
    }
  }

  public boolean hasNode(String process) {
    return observations.stream().anyMatch(observation -> observation.node().equals(process));
  }

  /** Returns the promotions after {@code afterMillis}, up to and including {@code untilMillis}. */
  public List<RoleObservation> listPromotions(long afterMillis, long untilMillis) {
    return promotions.stream()
        .filter(promotion -> promotion.millis() > afterMillis && promotion.millis() <= untilMillis)
        .toList();
  }

  /** Returns the promotion of each node that is writable at {@code millis}. */
  public List<RoleObservation> listPrimaries(long millis) {
    return findLastState(millis, state -> true).map(State::primaries).orElse(List.of());
  }

  /** Returns the promotion of the last node that was the only writable one by {@code millis}. */
  public Optional<RoleObservation> findLastPrimary(long millis) {
    return findLastState(millis, state -> state.primaries().size() == 1)
        .map(state -> state.primaries().get(0));
  }

  /**
   * Returns the promotion on which the cluster has settled by {@code untilMillis}: its node was the
   * only writable one for {@code settleMillis} after {@code fromMillis}, with no election and no
   * gap in the observations. Later silence does not undo that, but an election or another primary
   * does.
   */
  public Optional<RoleObservation> findSettledPrimary(
      long fromMillis, long untilMillis, long settleMillis) {
    RoleObservation settled = null;
    RoleObservation stable = null;
    long stableSinceMillis = fromMillis;
    for (int index = 0;
        index < states.size() && states.get(index).millis() <= untilMillis;
        index++) {
      State state = states.get(index);
      RoleObservation primary = state.primaries().size() == 1 ? state.primaries().get(0) : null;
      if (state.electing() || !(state.primaries().isEmpty() || Objects.equals(primary, settled))) {
        settled = null;
      }
      RoleObservation candidate = state.electing() || state.unobserved() ? null : primary;
      if (!Objects.equals(candidate, stable)) {
        stable = candidate;
        stableSinceMillis = Math.max(fromMillis, state.millis());
      }
      long endMillis = index + 1 < states.size() ? states.get(index + 1).millis() : untilMillis;
      if (stable != null && Math.min(endMillis, untilMillis) - stableSinceMillis >= settleMillis) {
        settled = stable;
      }
    }
    return Optional.ofNullable(settled).filter(listPrimaries(untilMillis)::contains);
  }

  /**
   * Returns the nodes that held the primary's role in turn, from the one at {@code fromMillis}. A
   * former primary that is writable again counts only once it is the only writable node or has the
   * highest term.
   */
  public List<String> listSuccession(long fromMillis, long untilMillis) {
    List<String> succession = new ArrayList<>();
    findLastPrimary(fromMillis).ifPresent(primary -> succession.add(primary.node()));
    long highestTerm = 0;
    for (State state : states) {
      for (RoleObservation primary : state.primaries()) {
        int lastIndex = succession.lastIndexOf(primary.node());
        boolean tookOver = state.primaries().size() == 1 || primary.term() > highestTerm;
        if (state.millis() > fromMillis
            && state.millis() <= untilMillis
            && (lastIndex < 0 || (tookOver && lastIndex < succession.size() - 1))) {
          succession.add(primary.node());
        }
        highestTerm = Math.max(highestTerm, primary.term());
      }
    }
    return succession;
  }

  /**
   * Returns whether the state of {@code node} changed after {@code afterMillis}, by {@code
   * untilMillis}.
   */
  public boolean hasChanged(String node, long afterMillis, long untilMillis) {
    RoleObservation previous = null;
    for (RoleObservation observation : observations) {
      if (observation.node().equals(node)
          && observation.role() != NodeRole.UNOBSERVED
          && observation.millis() <= untilMillis) {
        if (observation.millis() > afterMillis
            && previous != null
            && !previous.hasSameState(observation)) {
          return true;
        }
        previous = observation;
      }
    }
    return false;
  }

  /**
   * Returns whether a former primary may have returned unobserved between the two times: terms were
   * skipped or, without terms, a gap in the observations lasted longer than {@code maxGapMillis}.
   */
  public boolean mayHidePrimary(long fromMillis, long untilMillis, long maxGapMillis) {
    RoleObservation first = findLastPrimary(fromMillis).orElse(null);
    if (first == null || first.term() == 0) {
      return measureLongestGap(fromMillis, untilMillis) > maxGapMillis;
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

  private long measureLongestGap(long fromMillis, long untilMillis) {
    long longestMillis = 0;
    Long startMillis = null;
    for (State state : states) {
      if (startMillis != null && state.millis() > fromMillis && startMillis <= untilMillis) {
        longestMillis = Math.max(longestMillis, state.millis() - startMillis);
      }
      startMillis =
          state.unobserved() ? Objects.requireNonNullElse(startMillis, state.millis()) : null;
    }
    return longestMillis;
  }

  private Optional<State> findLastState(long millis, Predicate<State> condition) {
    return states.stream()
        .filter(state -> state.millis() <= millis && condition.test(state))
        .reduce((earlier, later) -> later);
  }
}
