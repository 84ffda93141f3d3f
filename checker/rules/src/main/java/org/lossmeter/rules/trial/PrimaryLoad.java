package org.lossmeter.rules.trial;

import static org.lossmeter.rules.trial.CommitWaits.RECOVERY_MILLIS;
import static org.lossmeter.rules.trial.Intervals.createInterval;
import static org.lossmeter.rules.trial.Intervals.unite;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.HookReport;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.history.ProbeSample;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/** When the load reached one primary during a round, and when it could not. Immutable. */
final class PrimaryLoad {

  /** A node's last reply precedes the start of its outage by up to this time. */
  private static final long POLL_MILLIS = 200;

  final RoleObservation promotion;

  /** When it acknowledged writes. */
  final RangeSet acks;

  /** When the writes of some worker reached it. */
  final RangeSet arrivals;

  private final RoundLoad round;
  private final ClientAccess access;
  private final List<StepObservation> injections;
  private final long endMillis;

  private final CommitWaits waits;

  /** When lossmeter's own steps kept each worker from it. */
  private final Map<String, RangeSet> blockedByWorker;

  PrimaryLoad(RoundLoad round, RoleObservation promotion) {
    this.round = round;
    this.promotion = promotion;
    access = new ClientAccess(round.facts().topology(), getNode());
    injections = round.observed().steps().stream().filter(StepObservation::injectsFault).toList();
    endMillis = round.getEndMillis();
    acks = round.timeline().findAckTimes(getNode());
    waits = new CommitWaits(round, getNode(), this::findDelayTimes);
    arrivals = uniteWorkers(waits::findArrivalTimes);
    blockedByWorker =
        round.listWorkers().stream()
            .collect(
                Collectors.toMap(
                    worker -> worker,
                    worker -> unite(injections.stream().map(step -> findBlock(step, worker)))));
  }

  /** Returns when a step delayed its disk or the requests of {@code worker}. */
  private RangeSet findDelayTimes(String worker) {
    return unite(
        injections.stream()
            .filter(step -> !step.properties().external())
            .filter(
                step ->
                    access.affectsPath(step, worker)
                        ? getHoldMillis(step) > 0
                        : step.targets().contains(getNode()) && !step.properties().affectsLinks())
            .map(this::findEffectTimes));
  }

  String getNode() {
    return promotion.node();
  }

  boolean isBlockedAt(long millis) {
    return blockedByWorker.values().stream().allMatch(blocked -> blocked.contains(millis));
  }

  /** Returns the planned delays of the requests of {@code worker} during {@code times}. */
  long sumHoldMillis(String worker, RangeSet times) {
    return injections.stream()
        .filter(step -> access.affectsPath(step, worker) || isDiskStepOnPrimary(step))
        .filter(step -> !findEffectTimes(step).intersect(times).isEmpty())
        .mapToLong(step -> Math.max(0, getHoldMillis(step)))
        .sum();
  }

  /** Returns when {@code worker} had writes to send, and no step kept it from the primary. */
  RangeSet findDemandTimes(String worker) {
    return createInterval(0, endMillis)
        .subtract(round.timeline().findUnscheduledTimes(worker))
        .subtract(Objects.requireNonNull(blockedByWorker.get(worker)));
  }

  /** Returns the times at which missing load hides no loss that {@code judged} could cause. */
  RangeSet findExplainedTimes(StepObservation judged) {
    return unite(
        Stream.of(
            createInterval(findRoleEndMillis(), endMillis),
            uniteWorkers(waits::findReconnectTimes),
            findFencingDuringDiskStep(),
            findHookOutages(),
            findHookReports(),
            findDisconnections(judged),
            findSuccessorLoad()));
  }

  /** Returns when {@code step}, if lossmeter applied it, kept {@code worker} from the primary. */
  private RangeSet findBlock(StepObservation step, String worker) {
    if (step.properties().external()) {
      return new RangeSet();
    }
    boolean onPath = access.affectsPath(step, worker);
    boolean afterPromotion = step.startMillis() >= promotion.millis();
    if (onPath && step.hasImpact(Impact.EXIT)) {
      return createInterval(afterPromotion ? step.startMillis() : endMillis, endMillis);
    }
    if (step.properties().evidence() == Evidence.PROMOTIONS) {
      long handoverMillis =
          streamPromotions(step.startMillis())
              .findFirst()
              .map(RoleObservation::millis)
              .orElse(endMillis);
      return createInterval(step.startMillis(), handoverMillis + RECOVERY_MILLIS);
    }
    return (onPath && step.hasImpact(Impact.LINK_OUTAGE, Impact.PAUSE))
            || (step.hasImpact(Impact.RESUMPTION) && step.targets().contains(getNode()))
            || (isDiskStepOnPrimary(step) && getHoldMillis(step) == RoundSamples.UNLIMITED_HOLD)
        ? findEffectTimes(step)
        : new RangeSet();
  }

  /** Returns when the node first replied as a replica, or as another process. */
  private long findRoleEndMillis() {
    return streamRoles()
        .filter(role -> role.node().equals(getNode()) && role.millis() > promotion.millis())
        .filter(
            role ->
                role.role() == NodeRole.REPLICA
                    || (role.role() == NodeRole.PRIMARY
                        && !role.processIdentity().equals(promotion.processIdentity())))
        .map(RoleObservation::millis)
        .findFirst()
        .orElse(endMillis);
  }

  /**
   * A failover tool's command to step down waits for the disk, and holds up the writes behind it.
   */
  private RangeSet findFencingDuringDiskStep() {
    return unite(
        injections.stream().filter(this::isDiskStepOnPrimary).map(this::findElectionTimes));
  }

  /** No role shows an election while the manager reaches only the primary, whose fence waits. */
  private RangeSet findElectionTimes(StepObservation step) {
    LongStream detections =
        round.reports().stream()
            .filter(event -> event.kind().equals(EventKinds.FAILURE_DETECTED))
            .filter(event -> event.node().equals(getNode()))
            .mapToLong(event -> event.readNumber(Event.MILLIS, 0));
    long electionMillis =
        LongStream.concat(
                detections,
                Stream.concat(streamRoles().filter(RoleObservation::electing), streamSuccessors())
                    .mapToLong(RoleObservation::millis))
            .filter(millis -> millis > step.startMillis())
            .min()
            .orElse(endMillis);
    return findEffectTimes(step).intersect(createInterval(electionMillis, endMillis));
  }

  /** After a hook on the primary, the controller's loss of contact is that hook's effect. */
  private RangeSet findHookOutages() {
    RangeSet beforeHook = createInterval(0, findFirstStart(this::isHookOnPrimary) - POLL_MILLIS);
    return unite(streamStatusGaps().filter(gap -> gap.intersect(beforeHook).isEmpty()));
  }

  /** A hook's report explains the silence that begins with it. Its exit is no such report. */
  private RangeSet findHookReports() {
    RangeSet gaps = createInterval(0, endMillis).subtract(arrivals);
    return unite(
        round.reports().stream()
            .filter(this::isReportOnPrimary)
            .map(event -> event.readNumber(Event.MILLIS, 0))
            .flatMap(
                millis ->
                    gaps.streamRanges()
                        .filter(gap -> gap.first() <= millis + LoadRules.MAX_IDLE_MILLIS)
                        .map(
                            gap -> createInterval(Math.max(millis, gap.first()), gap.last() + 1))));
  }

  private boolean isReportOnPrimary(Event report) {
    return injections.stream()
        .filter(this::isHookOnPrimary)
        .anyMatch(step -> step.name().equals(report.details().get(HookReport.STEP)));
  }

  /**
   * Refused connections are the cluster's reaction to an earlier step if the server is down for the
   * controller too, as when a failover tool demotes it, or if a router follows the tool.
   */
  private RangeSet findDisconnections(StepObservation judged) {
    RangeSet disconnected =
        uniteWorkers(
                worker -> findProbeTimes(worker, probe -> probe.reply() == ProbeReply.DISCONNECTED))
            .intersect(createInterval(findFirstStart(this::mayStopServer), endMillis));
    RangeSet stopped =
        unite(
            streamStatusGaps()
                .flatMap(
                    gap ->
                        disconnected
                            .intersect(gap)
                            .streamRanges()
                            .limit(1)
                            .map(first -> createInterval(first.first(), gap.getMaximum()))));
    return round.routed()
        ? stopped.union(disconnected.intersect(findReroutingTimes(judged)))
        : stopped;
  }

  /** Each gap is extended by the time that the clients need to reconnect. */
  private Stream<RangeSet> streamStatusGaps() {
    return round.getSamples().statusGaps().stream()
        .filter(gap -> gap.node().equals(getNode()))
        .map(gap -> createInterval(gap.startMillis(), gap.endMillis() + RECOVERY_MILLIS));
  }

  /**
   * An election explains no missing ack before the round's fault, whose time a hook leaves unknown.
   */
  private RangeSet findReroutingTimes(StepObservation judged) {
    long electionMillis =
        streamRoles()
            .filter(role -> role.node().equals(getNode()) && role.electing())
            .map(RoleObservation::millis)
            .findFirst()
            .filter(unused -> !judged.properties().external())
            .orElse(endMillis);
    long faultMillis = round.isReferenceStep(judged) ? judged.startMillis() : 0;
    return createInterval(Math.max(faultMillis, electionMillis), endMillis)
        .union(
            unite(
                streamSuccessors()
                    .map(successor -> createInterval(successor.millis(), endMillis))));
  }

  /**
   * Clients that could use the primary may have moved to a successor. That explains nothing while
   * any of their writes are stuck on the way to the primary.
   */
  private RangeSet findSuccessorLoad() {
    List<CommitWaits> successors =
        streamSuccessors()
            .map(RoleObservation::node)
            .distinct()
            .map(node -> new CommitWaits(round, node, this::findDelayTimes))
            .toList();
    RangeSet moved =
        uniteUnblocked(
            worker ->
                unite(successors.stream().map(successor -> successor.findArrivalTimes(worker))));
    RangeSet stuck =
        uniteUnblocked(
            worker ->
                findProbeTimes(
                    worker,
                    probe ->
                        probe.reply() == ProbeReply.SILENT && probe.outstandingWriteCount() > 0));
    return moved.subtract(stuck);
  }

  private boolean mayStopServer(StepObservation step) {
    return step.mayCauseElection()
        && (!round.builtinManager()
            || step.properties().external()
            || (step.targets().contains(getNode()) && !step.properties().affectsLinks()));
  }

  private boolean isHookOnPrimary(StepObservation step) {
    Evidence evidence = step.properties().evidence();
    return step.properties().external()
        && evidence != Evidence.LAG
        && (evidence == Evidence.PROMOTIONS || step.targets().contains(getNode()));
  }

  private boolean isDiskStepOnPrimary(StepObservation step) {
    return step.properties().evidence() == Evidence.DISK_OPERATIONS
        && step.targets().contains(getNode());
  }

  private long getHoldMillis(StepObservation step) {
    return round.getSamples().holdMillisByStep().getOrDefault(step.name(), 0L);
  }

  private RangeSet findEffectTimes(StepObservation step) {
    return createInterval(
        step.startMillis(),
        Objects.requireNonNullElse(step.endMillis(), endMillis) + RECOVERY_MILLIS);
  }

  private long findFirstStart(Predicate<StepObservation> condition) {
    return injections.stream()
        .filter(condition)
        .map(StepObservation::startMillis)
        .findFirst()
        .orElse(endMillis + RECOVERY_MILLIS);
  }

  private Stream<RoleObservation> streamRoles() {
    return round
        .facts()
        .history()
        .roles
        .listObservations(round.getFirstInjection().startMillis(), endMillis)
        .stream();
  }

  private Stream<RoleObservation> streamPromotions(long afterMillis) {
    return round.facts().history().listPromotions(afterMillis, endMillis).stream();
  }

  private Stream<RoleObservation> streamSuccessors() {
    return streamPromotions(Math.max(promotion.millis(), round.getFirstInjection().startMillis()))
        .filter(later -> !later.node().equals(getNode()));
  }

  private RangeSet findProbeTimes(String worker, Predicate<ProbeSample> condition) {
    return round.timeline().findProbeTimes(worker, getNode(), condition);
  }

  private RangeSet uniteWorkers(Function<String, RangeSet> times) {
    return unite(round.listWorkers().stream().map(times));
  }

  private RangeSet uniteUnblocked(Function<String, RangeSet> times) {
    return uniteWorkers(
        worker ->
            times.apply(worker).subtract(Objects.requireNonNull(blockedByWorker.get(worker))));
  }
}
