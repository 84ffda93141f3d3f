package org.lossmeter.report.diagnosis;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.PrimaryTimeline;

/**
 * Selects the causes of one round's loss. A setting alone is no cause: each also needs an
 * observation that its mechanism was at work. Without one, the cause stays unknown.
 */
final class CauseFinder {
  private final RoundFacts round;
  private final Set<String> unobservedPrimaries;
  private final RestartedPrimary restarts;
  private final Map<LossMechanism, LossCause> causes = new LinkedHashMap<>();

  private CauseFinder(RoundFacts round, Set<String> unobservedPrimaries) {
    this.round = round;
    this.unobservedPrimaries = unobservedPrimaries;
    this.restarts = new RestartedPrimary(round);
  }

  /**
   * Returns the most direct cause first.
   *
   * @param unobservedPrimaries the nodes whose acks reveal a promotion or restart that no poll saw
   */
  static List<LossCause> findCauses(
      RoundFacts round, TrialResult.Round result, Set<String> unobservedPrimaries) {
    CauseFinder finder = new CauseFinder(round, unobservedPrimaries);
    Optional<LossCause> replacedDisk = finder.restarts.findReplacedDisk();
    if (replacedDisk.isPresent()) {
      return finder.completeFix(List.of(replacedDisk.get()));
    }
    new TreeMap<>(result.lostByNode())
        .forEach(
            (node, lostCount) -> finder.explainNode(node, lostCount).forEach(finder::addCause));
    if (result.newPrimary() != null
        && Objects.requireNonNull(result.counts()).acknowledgedLogOnly() > 0) {
      finder.restarts.findUnsyncedCommit(result.newPrimary()).ifPresent(finder::addCause);
    }
    return finder.completeFix(List.copyOf(finder.causes.values()));
  }

  /**
   * Extends the first cause that has overrides with every other setting that permits a loss,
   * because removing one mechanism exposes the next. For example, commits that wait can be
   * cancelled.
   */
  private List<LossCause> completeFix(List<LossCause> found) {
    LossCause first =
        found.stream().filter(cause -> !cause.overrides().isEmpty()).findFirst().orElse(null);
    return found.stream()
        .map(
            cause ->
                cause.equals(first)
                    ? Stream.concat(streamOtherFixes(), streamRemainingLosses())
                        .reduce(cause.addFix(createReplicationFix()), LossCause::addFix)
                    : cause)
        .toList();
  }

  private Stream<LossCause> streamOtherFixes() {
    boolean cancels = !round.readSetting("load.on_timeout").equals("close");
    return Stream.of(LossMechanism.values())
        .filter(mechanism -> cancels || mechanism != LossMechanism.CANCELLED_COMMIT)
        .flatMap(
            mechanism ->
                round.history().listNodes().stream()
                    .flatMap(node -> round.findAdapterCause(mechanism, node).stream()))
        .filter(cause -> !cause.overrides().isEmpty());
  }

  /** Warns of a restart in this round that can lose writes under any settings. */
  private Stream<LossCause> streamRemainingLosses() {
    return round.listPromotions().stream()
        .filter(promotion -> round.findRestart(promotion.node(), promotion.millis()).isPresent())
        .flatMap(
            promotion ->
                round
                    .findAdapterCause(LossMechanism.BACKLOG_LOST_AT_RESTART, promotion.node())
                    .stream())
        .filter(cause -> cause.overrides().isEmpty())
        .map(
            cause ->
                LossCause.of(
                    cause.mechanism(),
                    "",
                    "",
                    "Loss can remain: " + cause.inferred() + " " + cause.remedy()));
  }

  private LossCause createReplicationFix() {
    boolean async = round.readSetting("replication.mode").equals("async");
    return new LossCause(
        LossMechanism.UNSAFE_SETTINGS,
        "",
        "",
        "",
        UnreplicatedAcks.ASYNC.overrides().stream()
            .filter(override -> async || !override.startsWith("replication.mode="))
            .toList());
  }

  /** Finds the settings that steps changed before an ack of {@code node}. */
  private Optional<LossCause> findChangedSetting(String node) {
    String changes =
        round
            .streamSteps()
            .filter(step -> step.action().equals("change-setting"))
            .filter(
                step ->
                    round
                        .acks()
                        .findLastAck(node, step.startMillis(), round.endMillis())
                        .isPresent())
            .map(
                step ->
                    "A step set %s=%s on %s."
                        .formatted(
                            round.readStepField(step, "setting"),
                            round.readStepField(step, "value"),
                            String.join(", ", step.targets())))
            .collect(Collectors.joining(" "));
    return changes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            LossCause.of(
                LossMechanism.CHANGED_SETTING,
                changes
                    + " "
                    + node
                    + " then acknowledged writes, and no other mechanism was observed.",
                "While the change was in force, acks were weaker than the configuration promises. Reverting it does not protect those writes.",
                "Do not weaken durability or replication settings at run time, and alert on changes to them."));
  }

  private void addCause(LossCause cause) {
    causes.putIfAbsent(cause.mechanism(), cause);
  }

  /** Explains the {@code lostCount} writes that {@code node} acknowledged. */
  private List<LossCause> explainNode(String node, long lostCount) {
    List<LossCause> found = new ArrayList<>();
    PrimaryTimeline timeline = round.timeline();
    List<RoleObservation> holders = timeline.listHolders();
    boolean replaced = false;
    for (int index = 1; index < holders.size(); index++) {
      RoleObservation previous = holders.get(index - 1);
      RoleObservation next = holders.get(index);
      if (previous.node().equals(node) && !next.node().equals(node)) {
        if (timeline.isRestart(next)) {
          restarts.findDisplacedSuccessor(next, node).ifPresent(found::add);
        } else {
          replaced = true;
          found.addAll(explainFailover(node, next, lostCount));
        }
      }
    }
    if (!replaced) {
      findReturnedPrimary(node).ifPresent(found::add);
      restarts.findUnsyncedCommit(node).ifPresent(found::add);
      restarts.findResumedRole(node, round.faultMillis()).ifPresent(found::add);
    }
    return found.isEmpty() ? findChangedSetting(node).stream().toList() : found;
  }

  /** Finds a first primary that outlasted its successor {@code node} without a new promotion. */
  private Optional<LossCause> findReturnedPrimary(String node) {
    return round
        .history()
        .findLastPrimary(round.faultMillis())
        .filter(
            first ->
                !first.node().equals(node)
                    && round.history().listPrimaries(round.endMillis()).equals(List.of(first)))
        .map(
            first ->
                LossCause.of(
                    LossMechanism.RETURNED_PRIMARY,
                    "%s never gave up the primary's role, and its successor %s did."
                        .formatted(first.node(), node),
                    "The failover tool kept the old primary, which had none of its successor's writes.",
                    "Fence an unresponsive primary, for example with a watchdog, and test a newer version of the failover tool."));
  }

  /** Returns whether a primary that no poll saw may have had acks before {@code successor}. */
  private boolean hasUnobservedPrimaryBefore(RoleObservation successor) {
    List<String> observedNodes =
        round.timeline().listPromotions().stream().map(RoleObservation::node).toList();
    return round.history().listNodes().stream()
        .filter(node -> !observedNodes.contains(node) || unobservedPrimaries.contains(node))
        .anyMatch(
            node ->
                round
                    .acks()
                    .findLastAck(node, round.faultMillis(), successor.millis())
                    .isPresent());
  }

  private List<LossCause> explainFailover(String node, RoleObservation successor, long lostCount) {
    UnreplicatedAcks acks = new UnreplicatedAcks(round, node, successor);
    if (hasUnobservedPrimaryBefore(successor)) {
      // The election that replaced the node was not that of the successor.
      return acks.findCause().map(List::of).orElseGet(() -> acks.listClientCauses(lostCount));
    }
    DiscardedCopies copies = new DiscardedCopies(round, node, successor);
    StalePromotion promotion = new StalePromotion(round, node, successor);
    Optional<LossCause> emptied = promotion.findEmptiedReplica();
    if (emptied.isPresent()) {
      // An empty successor lacks the writes under any replication mode.
      return List.of(emptied.get());
    }
    List<LossCause> found = new ArrayList<>(copies.listElectionCauses());
    if (found.isEmpty()) {
      promotion.findLaggingReplica().ifPresent(found::add);
    }
    // An ack after a cancel does not show that the node had stopped waiting for replicas.
    Optional<LossCause> unreplicated =
        acks.findCause()
            .filter(
                cause ->
                    cause.mechanism() != LossMechanism.NO_REPLICA_WAIT
                        || acks.listClientCauses(lostCount).isEmpty());
    // A deposed primary accepts no new write if it waits for a replica or is shutting down,
    // unless an operator's promotion, or a tool's stale candidate, left it a replica.
    boolean keptReplica =
        round.isPromotedByOperator(successor) || promotion.findLaggingReplica().isPresent();
    Optional<LossCause> twoPrimaries =
        acks.findTwoPrimaries()
            .filter(
                cause ->
                    keptReplica
                        || unreplicated
                            .filter(reason -> reason.mechanism() != LossMechanism.FORCED_SHUTDOWN)
                            .isPresent());
    twoPrimaries
        .flatMap(cause -> restarts.findResumedRole(node, successor.millis()))
        .ifPresent(found::add);
    if (found.isEmpty() || acks.hasImpairedLinks()) {
      found.addAll(unreplicated.map(List::of).orElseGet(() -> acks.listClientCauses(lostCount)));
    }
    twoPrimaries.ifPresent(cause -> found.add(acks.hasImpairedLinks() ? found.size() : 0, cause));
    if (found.isEmpty() && restarts.listWipes().isEmpty()) {
      found.addAll(copies.listRestartCauses());
    }
    return found.isEmpty() && findChangedSetting(node).isEmpty()
        ? acks.findCancelledGroup().or(acks::findUnfencedPromotion).stream().toList()
        : found;
  }
}
