package org.lossmeter.rules.legacy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.lossmeter.common.Event;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Recording;
import org.lossmeter.rules.legacy.LegacyRoles.PrimaryInterval;
import org.lossmeter.rules.legacy.LegacyTrial.Read;
import org.lossmeter.rules.legacy.LegacyTrial.Role;
import org.lossmeter.rules.legacy.LegacyTrial.Round;
import org.lossmeter.rules.legacy.LegacyTrial.Step;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * Selects the reads of one round, and the acks of each, that version 0.3.0 counted. Only the latest
 * primary must have every ack, so the lost identities depend on this selection.
 *
 * @param startMillis the end of the previous round, or 0
 * @param roundCut the cut of the round's own read under load, if it has one
 * @param markers each client's marker, by the name of a step of this round
 */
record LegacyReadSelection(
    LegacyTrial trial,
    Recording tables,
    LegacyRoles roles,
    Round round,
    long startMillis,
    Optional<IdentitySet> roundCut,
    Function<String, Map<Integer, Marker>> markers) {
  /** Allows for a reply in transit, and for the offset between two machines' clocks. */
  private static final long MAX_ACK_DELAY_MILLIS = 250;

  enum Decision {
    COUNTED,
    /** The acks that the read lacks raise only the upper bound. */
    UNDECIDED,
    DISCARDED
  }

  /** {@code settled} is whether {@code read} is the round's own read, and no intermediate one. */
  Decision decideRead(Read read, boolean settled) {
    long faultMillis = round.findFaultMillis().orElse(read.startMillis());
    if (!isLatestPrimary(read, faultMillis)) {
      return Decision.DISCARDED;
    }
    return settled ? Decision.COUNTED : decideIntermediateRead(read, faultMillis);
  }

  /**
   * Returns those of {@code writes} whose node no poll saw writable from {@code fromMillis} until
   * the end of {@code read}, or that a silent node may have acknowledged as the read node's
   * successor.
   */
  IdentitySet selectUnorderedAcks(IdentitySet writes, Read read, long fromMillis) {
    IdentitySet unordered = new IdentitySet();
    for (String node : roles.listNodes()) {
      IdentitySet acks = writes.intersect(tables.outcomes().getAcks(node));
      unordered.addRanges(
          roles.wasWritable(node, fromMillis, read.endMillis())
              ? selectAcksOfReelection(acks, node, read)
              : acks);
    }
    return unordered;
  }

  private boolean isLatestPrimary(Read read, long faultMillis) {
    int index = roles.listSuccession(faultMillis, read.startMillis()).lastIndexOf(read.node());
    return index >= 0
        && index == roles.listSuccession(faultMillis, read.endMillis()).size() - 1
        && roles.listPromotions(read.startMillis(), read.endMillis()).stream()
            .noneMatch(restart -> restart.node().equals(read.node()));
  }

  /** A former primary looks like the only one while its successor answers no poll. */
  private Decision decideIntermediateRead(Read read, long faultMillis) {
    long millis = read.startMillis();
    List<PrimaryInterval> intervals = roles.listIntervals(faultMillis, millis);
    PrimaryInterval last = intervals.get(intervals.size() - 1);
    List<Role> successors =
        intervals.stream()
            .map(PrimaryInterval::promotion)
            .filter(promotion -> roles.isSuccessor(promotion, last.promotion()))
            .toList();
    List<Role> silent =
        successors.stream().filter(promotion -> roles.isSilentPrimary(promotion, millis)).toList();
    if (isSuccessorOnlySilent(faultMillis, millis, intervals.size() - 1)
        || silent.stream().anyMatch(promotion -> wasRunning(promotion, millis))
        || isDeposed(last, intervals)) {
      return Decision.DISCARDED;
    }
    long earliestMillis = findEarliestStart(last.promotion());
    boolean mayBeDeposed =
        last.isResumed() && successors.stream().anyMatch(later -> later.millis() > earliestMillis);
    boolean maySuccessorReply =
        isUnfinished()
            && silent.stream().anyMatch(promotion -> findExitMillis(promotion).isEmpty());
    return mayBeDeposed || maySuccessorReply ? Decision.UNDECIDED : decideRestart(read);
  }

  /** {@code index} is that of the latest interval at {@code millis}. */
  private boolean isSuccessorOnlySilent(long faultMillis, long millis, int index) {
    List<PrimaryInterval> intervals = roles.listIntervals(faultMillis, round.findEndMillis());
    if (index <= 0 || index + 1 >= intervals.size()) {
      return false;
    }
    Role previous = intervals.get(index - 1).promotion();
    Role next = intervals.get(index + 1).promotion();
    return intervals.get(index).promotion().millis() < previous.millis()
        && (next.equals(previous) || roles.mayHaveBeenHidden(next, millis));
  }

  /** Returns whether a later reply or exit shows that {@code promotion} ran at {@code millis}. */
  private boolean wasRunning(Role promotion, long millis) {
    return roles.findReplyOfSameProcess(promotion.node(), millis).isPresent()
        || findExitMillis(promotion).filter(exitMillis -> exitMillis > millis).isPresent();
  }

  /** Returns whether {@code last} only continues a promotion that a successor had replaced. */
  private boolean isDeposed(PrimaryInterval last, List<PrimaryInterval> intervals) {
    List<Role> earlier =
        intervals.stream().limit(intervals.indexOf(last)).map(PrimaryInterval::promotion).toList();
    return earlier.contains(last.promotion())
        && earlier.stream().anyMatch(promotion -> roles.isSuccessor(promotion, last.promotion()));
  }

  private Optional<Long> findExitMillis(Role promotion) {
    long earliestMillis = findEarliestStart(promotion);
    return round.steps().stream()
        .filter(
            step ->
                step.wasApplied() && step.hasImpact("exit") && step.hasAffected(promotion.node()))
        .map(Step::startMillis)
        .filter(millis -> millis >= earliestMillis)
        .findFirst();
  }

  /** A promotion follows its node's previous poll result, and the restart of its process. */
  private long findEarliestStart(Role promotion) {
    return round.steps().stream()
        .filter(step -> step.restartsNode(promotion.node()))
        .mapToLong(Step::startMillis)
        .filter(millis -> millis <= promotion.millis())
        .reduce(
            roles.findEarliestStart(new PrimaryInterval(promotion, promotion.millis())), Math::max);
  }

  /** Delayed acks of a node's former process can cause the read of a restart without clients. */
  private Decision decideRestart(Read read) {
    long fromMillis = round.findFaultMillis().orElse(startMillis);
    List<PrimaryInterval> intervals = roles.listIntervals(fromMillis, read.startMillis());
    if (!trial.hasOlderRowCounts() || intervals.size() < 2) {
      return Decision.COUNTED;
    }
    PrimaryInterval former = intervals.get(intervals.size() - 2);
    PrimaryInterval restart = intervals.get(intervals.size() - 1);
    if (!former.getNode().equals(read.node())
        || roles.isContinuous(former, restart)
        || (round.findFaultMillis().isPresent() && hasLaterWrites(restart))) {
      return Decision.COUNTED;
    }
    if (isUnfinished()) {
      return Decision.UNDECIDED;
    }
    List<String> succession = roles.listSuccession(fromMillis, round.findEndMillis());
    if (succession.get(succession.size() - 1).equals(read.node())) {
      return Decision.COUNTED;
    }
    long earliestMillis = Math.max(fromMillis, roles.findEarliestStart(restart));
    return trial.settings().at("/database/endpoint").isTextual()
            || hasAckOnNewConnection(restart.getNode(), earliestMillis - MAX_ACK_DELAY_MILLIS)
        ? Decision.UNDECIDED
        : Decision.DISCARDED;
  }

  /** Returns whether the markers allow that a possible ack was sent after {@code restart} began. */
  private boolean hasLaterWrites(PrimaryInterval restart) {
    Outcomes outcomes = tables.outcomes();
    IdentitySet writes =
        outcomes.getAcks(restart.getNode()).union(outcomes.findUnattributedWrites());
    // A link step is confirmed at once, and another step by its end at the latest.
    return !excludeMarkedWrites(
            roundCut.map(writes::intersect).orElse(writes),
            roles.findEarliestStart(restart),
            step -> step.affectsLinks() || !step.lastsBeyond(restart.startMillis()))
        .isEmpty();
  }

  private boolean hasAckOnNewConnection(String node, long fromMillis) {
    return tables.events().stream()
        .filter(event -> event.kind().equals("acks_started") && event.node().equals(node))
        .filter(event -> event.details().containsKey("new_connection"))
        .mapToLong(event -> event.readNumber(Event.MILLIS, 0))
        .anyMatch(millis -> millis >= fromMillis && millis <= round.findEndMillis());
  }

  private IdentitySet selectAcksOfReelection(IdentitySet acks, String node, Read read) {
    long endMillis = read.endMillis();
    Role primary = roles.findLastReply(read.node(), read.startMillis()).orElse(null);
    Role last = roles.findLastReply(node, endMillis).orElse(null);
    if (acks.isEmpty()
        || primary == null
        || last == null
        || roles.isReplying(node, endMillis)
        || roles
            .findReplyOfSameProcess(node, endMillis)
            .filter(next -> roles.haveTermsElectedOthers(last, next.term()))
            .isPresent()
        || doesQuorumRuleOutElection(node, primary, endMillis)) {
      return new IdentitySet();
    }
    long electionMillis = findEarliestElection(primary);
    return wasStopped(last, electionMillis, read)
        ? new IdentitySet()
        : excludeMarkedWrites(acks, electionMillis, step -> false);
  }

  /** An election that needs a quorum leaves its term on another node. */
  private boolean doesQuorumRuleOutElection(String node, Role primary, long millis) {
    return trial.settings().at("/failover/require_quorum").asBoolean()
        && primary.term() > 0
        && roles.listNodes().stream()
            .filter(other -> !other.equals(node))
            .allMatch(
                other ->
                    roles.isReplying(other, millis)
                        && roles.findLastReply(other, millis).orElseThrow().term()
                            <= primary.term());
  }

  /** A silent node may have been elected at any time since the fault and its last reply. */
  private long findEarliestElection(Role primary) {
    long millis = roles.findElectionMillis(primary);
    return roles.isReplying(primary.node(), millis - 1)
        ? millis
        : Math.max(
            round.findFaultMillis().orElse(0L),
            roles.findLastReply(primary.node(), millis - 1).map(Role::millis).orElse(0L));
  }

  /** Returns whether a step stopped {@code last} from {@code electionMillis} until {@code read}. */
  private boolean wasStopped(Role last, long electionMillis, Read read) {
    return round.steps().stream()
        .filter(step -> step.hasAffected(last.node()))
        .filter(step -> step.startMillis() >= last.millis() && step.startMillis() <= electionMillis)
        .filter(
            step ->
                step.hasImpact("exit")
                    || (step.hasImpact("pause") && step.lastsBeyond(read.startMillis())))
        .anyMatch(
            stop ->
                round.steps().stream()
                    .skip(round.steps().indexOf(stop))
                    .filter(step -> step.startMillis() <= read.endMillis())
                    .noneMatch(
                        step -> step.hasImpact("unknown") || step.restartsNode(last.node())));
  }

  /**
   * Returns {@code writes} without those up to the marker of a step that began by {@code millis}:
   * its {@code after} if the step is {@code confirmed}, and otherwise its {@code before}. A client
   * with retries may have sent any write again.
   */
  private IdentitySet excludeMarkedWrites(
      IdentitySet writes, long millis, Predicate<Step> confirmed) {
    if (trial.settings().at("/load/retries").asInt() > 0) {
      return writes;
    }
    IdentitySet earlier = new IdentitySet();
    for (Step step : round.steps()) {
      if (step.startMillis() <= millis) {
        for (Marker marker : markers.apply(step.name()).values()) {
          earlier.add(
              marker.clientId(), 0, confirmed.test(step) ? marker.after() : marker.before());
        }
      }
    }
    return writes.subtract(earlier);
  }

  private boolean isUnfinished() {
    return round.read() == null && VerdictRules.findInvalidity(tables.trial()).isPresent();
  }
}
