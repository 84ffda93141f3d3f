package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private record State(long millis, List<RoleObservation> primaries, RoleIndex.Entry facts) {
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

    boolean isWritable(String node) {
      return primaries.stream().anyMatch(primary -> primary.node().equals(node));
    }
  }

  /** Allows for a reply in transit, and for the offset between two machines' clocks. */
  static final long MAX_ACK_DELAY_MILLIS = 250;

  /** The end of a process is observed within this time: one poll interval and its timeout. */
  private static final long MAX_POLL_DELAY_MILLIS = 1_500;

  private final Timeline<State> states = new Timeline<>(State::millis);
  private final Timeline<RoleObservation> promotions = new Timeline<>(RoleObservation::millis);

  /** The promotions of nodes that were last seen as a replica, and so did not keep their role. */
  private final Set<RoleObservation> replicaPromotions = new HashSet<>();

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
        if (promotion == null) {
          replicaPromotions.add(role);
        }
        if (promotion == null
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
   * Returns the last promotion after {@code afterMillis} that the failover tool made. A primary
   * that is writable again after its restart is no such promotion.
   */
  public Optional<RoleObservation> findElectedPrimary(long afterMillis, boolean nodesReportTerms) {
    List<RoleObservation> earlier = listPromotions(Long.MIN_VALUE, afterMillis);
    long oldTerm = earlier.stream().mapToLong(RoleObservation::term).max().orElse(0);
    String oldNode = earlier.isEmpty() ? "" : earlier.get(earlier.size() - 1).node();
    Predicate<RoleObservation> elected =
        nodesReportTerms
            ? promotion -> promotion.term() > oldTerm
            : promotion ->
                !promotion.node().equals(oldNode) && replicaPromotions.contains(promotion);
    return listPromotions(afterMillis, Long.MAX_VALUE).stream()
        .filter(elected)
        .reduce((first, second) -> second);
  }

  /** Returns the tenures in order, from that of the primary at {@code fromMillis}. */
  public List<Tenure> listTenures(long fromMillis, long untilMillis) {
    List<Tenure> tenures = new ArrayList<>();
    findLastPrimary(fromMillis).ifPresent(first -> tenures.add(new Tenure(first, first.millis())));
    for (State state : states.listBetween(fromMillis, untilMillis)) {
      for (RoleObservation primary : state.primaries()) {
        if (startsTenure(primary, state, tenures)) {
          tenures.add(new Tenure(primary, state.millis()));
        }
      }
    }
    return tenures;
  }

  public Optional<Tenure> findLatestTenure(long fromMillis, long untilMillis) {
    return listTenures(fromMillis, untilMillis).stream().reduce((first, second) -> second);
  }

  /**
   * Returns whether {@code promotion} is an election, and some node has reported a primary in a
   * higher term. The polls can see two elections in the wrong order.
   */
  public boolean isSupersededElection(RoleObservation promotion) {
    return promotion.term() > 0
        && replicaPromotions.contains(promotion)
        && listNodes().stream()
            .flatMap(
                node -> findObservation(node, Long.MAX_VALUE, RoleHistory::showsPrimary).stream())
            .anyMatch(role -> role.term() > promotion.term());
  }

  /** A fenced node reports the term of an election that may have promoted no node. */
  private static boolean showsPrimary(RoleObservation role) {
    return role.role() == NodeRole.PRIMARY || role.upstream() != null;
  }

  /** Returns whether {@link #findLatestTenure} is that of a deposed primary. */
  public boolean isDeposedPrimaryLatest(long fromMillis, long untilMillis) {
    return new SuccessorRules(this, listTenures(fromMillis, untilMillis), List.of())
        .isLastDeposed();
  }

  /**
   * Returns whether a former primary at {@code millis} may have had a writable, but silent,
   * successor.
   */
  boolean isSuccessorOnlySilent(long fromMillis, long millis, long untilMillis) {
    List<Tenure> tenures = listTenures(fromMillis, untilMillis);
    int index = listTenures(fromMillis, millis).size() - 1;
    if (index <= 0 || index + 1 >= tenures.size()) {
      return false;
    }
    RoleObservation previous = tenures.get(index - 1).promotion();
    RoleObservation next = tenures.get(index + 1).promotion();
    return tenures.get(index).promotion().millis() < previous.millis()
        && (next.equals(previous) || mayHaveBeenHidden(next, millis));
  }

  /**
   * Returns whether the process of {@code promotion} ran, but answered no poll, from {@code millis}
   * on.
   */
  private boolean mayHaveBeenHidden(RoleObservation promotion, long millis) {
    return findObservation(promotion.node(), promotion.millis() - 1, role -> true)
            .filter(role -> !hasReplied(role) && role.millis() - MAX_POLL_DELAY_MILLIS <= millis)
            .isPresent()
        && findObservation(promotion.node(), promotion.millis() - 1, RoleHistory::hasReplied)
            .filter(role -> isSameProcess(role, promotion))
            .isPresent();
  }

  /** Returns the nodes of {@link #listTenures}, without consecutive repetitions. */
  public List<String> listSuccession(long fromMillis, long untilMillis) {
    List<String> nodes =
        listTenures(fromMillis, untilMillis).stream().map(Tenure::getNode).toList();
    return IntStream.range(0, nodes.size())
        .filter(index -> index == 0 || !nodes.get(index).equals(nodes.get(index - 1)))
        .mapToObj(nodes::get)
        .toList();
  }

  private boolean startsTenure(RoleObservation primary, State state, List<Tenure> earlier) {
    if (earlier.stream().noneMatch(tenure -> tenure.getNode().equals(primary.node()))) {
      return true;
    }
    RoleObservation latest = earlier.get(earlier.size() - 1).promotion();
    return latest.node().equals(primary.node())
        ? !latest.equals(primary)
        : hasReturned(primary, state);
  }

  /**
   * A former primary returns once it is the only writable node, or was elected again. A successor
   * that is merely unobserved may still be writable.
   */
  private boolean hasReturned(RoleObservation primary, State state) {
    boolean elected =
        primary.term() == 0
            ? primary.equals(state.facts().role()) && replicaPromotions.contains(primary)
            : primary.term() > state.facts().earlierTerm();
    return elected
        || (state.facts().gapStartMillis() == null && state.findSolePrimary().isPresent());
  }

  /**
   * Returns whether one process held both tenures, and replicated from no node in between. A term
   * between theirs may have made it a replica for a time that no poll observed.
   */
  boolean isContinuous(Tenure first, Tenure second) {
    return isSameProcess(first.promotion(), second.promotion())
        && second.promotion().term() <= first.promotion().term() + 1
        && states.listBetween(first.startMillis(), second.startMillis()).stream()
            .map(state -> state.facts().role())
            .noneMatch(role -> role.node().equals(first.getNode()) && mayReplicate(role));
  }

  /** A node with a term and no upstream is fenced. Without a term, its upstream may be unknown. */
  private static boolean mayReplicate(RoleObservation role) {
    return role.role() == NodeRole.REPLICA && (role.upstream() != null || role.term() == 0);
  }

  private static boolean isSameProcess(RoleObservation first, RoleObservation second) {
    return first.node().equals(second.node())
        && first.processIdentity().equals(second.processIdentity());
  }

  /** Returns whether {@code node} had stopped answering polls before an ack at {@code millis}. */
  boolean wasSilent(String node, long millis) {
    return findObservation(node, millis - MAX_ACK_DELAY_MILLIS, role -> true)
        .filter(role -> !hasReplied(role))
        .isPresent();
  }

  /** A silence hides no tenure of a primary whose process also sent the next reply. */
  boolean maySilenceHideTenure(String node, long ackMillis) {
    return wasSilent(node, ackMillis)
        && !isSurvivingPrimary(node, ackMillis - MAX_ACK_DELAY_MILLIS);
  }

  /** Returns whether {@code node} last replied as a primary whose process replied again later. */
  boolean isSurvivingPrimary(String node, long millis) {
    return findObservation(node, millis, RoleHistory::hasReplied)
        .filter(before -> before.role() == NodeRole.PRIMARY)
        .flatMap(
            before -> findNextReply(node, millis).filter(after -> isSameProcess(before, after)))
        .isPresent();
  }

  /**
   * Returns whether the last reply of {@code node} by {@code millis} came from {@code
   * processIdentity} as a primary.
   */
  boolean isObservedPrimary(String node, String processIdentity, long millis) {
    return !processIdentity.isEmpty()
        && findLastReply(node, millis)
            .filter(
                role ->
                    role.role() == NodeRole.PRIMARY
                        && role.processIdentity().equals(processIdentity))
            .isPresent();
  }

  /**
   * Returns whether a poll saw as primary the process of {@code node} that acknowledged writes
   * between the two times: either then, or because one process replied before and after the start.
   */
  boolean hasSeenPrimaryProcess(String node, long startMillis, long endMillis) {
    long certainMillis = startMillis + MAX_POLL_DELAY_MILLIS;
    Optional<RoleObservation> before = findObservation(node, startMillis, RoleHistory::hasReplied);
    Optional<RoleObservation> after =
        findObservation(node, certainMillis, role -> true)
            .filter(RoleHistory::hasReplied)
            .or(() -> findNextReply(node, startMillis));
    boolean survived =
        before.isPresent() && after.isPresent() && isSameProcess(before.get(), after.get());
    // A silent replica may be promoted, demoted and promoted again before its next reply, unless
    // that reply shows only one election.
    boolean silentReplica =
        wasSilent(node, startMillis)
            && !hasEndedSilenceWithoutTenure(node, startMillis)
            && before.filter(RoleHistory::mayReplicate).isPresent()
            && after.filter(role -> isNextTerm(before.get(), role)).isEmpty();
    Stream<RoleObservation> candidates =
        (survived && !silentReplica)
            ? Stream.concat(
                Stream.of(before.get(), after.get()),
                streamObservations(node, startMillis, Math.max(endMillis, after.get().millis())))
            : streamObservations(node, startMillis, endMillis);
    return candidates.anyMatch(role -> role.role() == NodeRole.PRIMARY);
  }

  /**
   * An ack at {@code millis} may precede the reply that ended the silence. That reply rules out a
   * tenure only if it shows fewer elections than a promotion and a demotion take.
   */
  private boolean hasEndedSilenceWithoutTenure(String node, long millis) {
    long earlierTerm =
        findObservation(node, millis - MAX_ACK_DELAY_MILLIS, RoleHistory::hasReplied)
            .map(RoleObservation::term)
            .orElse(0L);
    return findObservation(node, millis, role -> true)
        .filter(role -> hasReplied(role) && earlierTerm > 0 && role.term() - earlierTerm < 2)
        .isPresent();
  }

  private static boolean isNextTerm(RoleObservation earlier, RoleObservation later) {
    return earlier.term() > 0 && later.term() == earlier.term() + 1;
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
    return states.listBetween(afterMillis, untilMillis).stream()
        .map(state -> state.facts().role())
        .filter(role -> role.node().equals(node));
  }

  private static boolean hasReplied(RoleObservation role) {
    return role.role() == NodeRole.PRIMARY || role.role() == NodeRole.REPLICA;
  }

  /** A promotion is observed late, but follows the previous observation of its node. */
  long findEarliestStart(Tenure tenure) {
    return tenure.isResumed()
        ? tenure.startMillis()
        : states
            .findLast(
                tenure.startMillis() - 1,
                state -> state.facts().role().node().equals(tenure.getNode()))
            .map(State::millis)
            .orElse(Long.MIN_VALUE);
  }

  /** Returns whether both were writable at once, and the polls do not show which began first. */
  boolean mayHaveStartedBeside(Tenure tenure, Tenure next) {
    long earliestMillis =
        Math.max(findEarliestStart(next), next.startMillis() - MAX_POLL_DELAY_MILLIS);
    return earliestMillis <= tenure.promotion().millis()
        && listPrimaries(next.startMillis()).contains(tenure.promotion());
  }

  /** Returns the last time before {@code endMillis} until which {@code node} was seen writable. */
  Optional<Long> findWritableEnd(String node, long fromMillis, long endMillis) {
    List<State> interval = states.listInForce(fromMillis, endMillis - 1);
    return IntStream.range(0, interval.size())
        .filter(index -> interval.get(index).isWritable(node))
        .mapToObj(
            index -> index + 1 < interval.size() ? interval.get(index + 1).millis() : endMillis)
        .reduce(Math::max);
  }

  /**
   * Returns the first time of the interval at which the polls allow {@code node} to be writable.
   */
  Optional<Long> findWritableMillis(String node, long fromMillis, long untilMillis) {
    return states.listInForce(fromMillis, untilMillis).stream()
        .filter(state -> state.isWritable(node))
        .findFirst()
        .map(state -> Math.max(fromMillis, state.millis()))
        .or(() -> Optional.of(fromMillis).filter(millis -> isSilentInLastTenure(node, millis)));
  }

  /**
   * Returns whether {@code node} was a silent primary at {@code millis} that began no other tenure
   * before its next reply: its process survived, and each term in between elected another node.
   */
  private boolean isSilentInLastTenure(String node, long millis) {
    return isSurvivingPrimary(node, millis) && rulesOutElectionInSilence(node, millis);
  }

  /**
   * Returns whether one process of {@code node} replied before and after {@code millis}, and each
   * term in between elected another node.
   */
  boolean rulesOutElectionInSilence(String node, long millis) {
    RoleObservation before = findLastReply(node, millis).orElse(null);
    return before != null
        && findNextReply(node, millis)
            .filter(after -> isSameProcess(before, after))
            .filter(after -> haveTermsElectedOthers(before, after.term()))
            .isPresent();
  }

  boolean isReplying(String node, long millis) {
    return findObservation(node, millis, role -> true).filter(RoleHistory::hasReplied).isPresent();
  }

  /**
   * Returns whether each term after that of {@code before}, up to {@code lastTerm}, elected another
   * node.
   */
  boolean haveTermsElectedOthers(RoleObservation before, long lastTerm) {
    long electionCount =
        listPromotions(before.millis(), Long.MAX_VALUE).stream()
            .filter(promotion -> !promotion.node().equals(before.node()))
            .mapToLong(RoleObservation::term)
            .filter(term -> term > before.term() && term <= lastTerm)
            .distinct()
            .count();
    return before.term() > 0 && electionCount == lastTerm - before.term();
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
    return findObservation(promotion.node(), promotion.millis(), replicaPromotions::contains)
        .orElse(promotion)
        .millis();
  }
}
