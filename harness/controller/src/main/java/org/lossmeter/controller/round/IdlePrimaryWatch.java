package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Failures;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.ClientAccess;
import org.lossmeter.rules.trial.LoadRules;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.LinkActions;

/**
 * Finds the steps at which the load did not reach the primary: its acks had ended, and no step,
 * election, rejection or wait for a replica explains that.
 */
final class IdlePrimaryWatch {
  /** Fewer writes can lack an ack by chance. */
  private static final int MIN_WRITE_COUNT = 10;

  /** The time by which the roles show the result of a step. */
  private static final long ROLE_DELAY_MILLIS = 1_500;

  /** How often one transaction may incur the delay of a link or a disk. */
  private static final int MAX_DELAYS_PER_WRITE = 10;

  private final TrialContext context;
  private final HarnessFaults harnessFaults;
  private final ProcessGraph topology;
  private final Set<String> injectedSteps = new HashSet<>();
  private final Map<String, Duration> delayByStep = new HashMap<>();
  private final Set<String> idleBeforeSteps = new HashSet<>();
  private final Set<String> idleAfterSteps = new HashSet<>();

  /** The steps after which the primary has yet to show any load. */
  private final Set<String> pendingSteps = new HashSet<>();

  /** The first sample after the confirmation of each pending step. */
  private final Map<String, LoadObservation> baselineByStep = new HashMap<>();

  private LoadObservation lastSample = LoadObservation.ZERO;
  private LoadObservation lastAckSample = LoadObservation.ZERO;
  private long rejectedCount;
  private long maxIdleMillis = LoadRules.MAX_IDLE_MILLIS;
  private List<String> lastPrimaries = List.of();

  /** False from an explanation until the next ack. */
  private boolean acksExpected;

  private boolean idle;

  IdlePrimaryWatch(TrialContext context, HarnessFaults harnessFaults) {
    this.context = context;
    this.harnessFaults = harnessFaults;
    this.topology = context.plan().settings().createProcessGraph();
  }

  /**
   * Returns whether the primary was idle just before {@code step}, or from it until the election.
   */
  boolean wasIdleAt(String step) {
    return idleBeforeSteps.contains(step) || idleAfterSteps.contains(step);
  }

  /** {@code marked} holds the counters at the marker of {@code step}. */
  void recordInjection(FaultStep step, LoadObservation marked, List<StepObservation> begunSteps) {
    recordSample(marked, begunSteps);
    injectedSteps.add(step.name());
    step.findParameters(LinkActions.Delay.class)
        .map(LinkActions.Delay::delay)
        .or(() -> step.findParameters(DiskActions.Delay.class).map(DiskActions.Delay::delay))
        .ifPresent(delay -> delayByStep.put(step.name(), delay));
    if (acksExpected) {
      pendingSteps.add(step.name());
      if (isIdleSince(lastAckSample)) {
        idleBeforeSteps.add(step.name());
      }
    }
  }

  void recordSample(LoadObservation sample, List<StepObservation> begunSteps) {
    if (sample.millis() < lastSample.millis()) {
      return;
    }
    LoadInterval interval = new LoadInterval(lastSample, sample);
    long earlierRejectedCount = rejectedCount;
    lastSample = sample;
    rejectedCount = context.workers().getHistory().countRejected();
    List<StepObservation> steps =
        begunSteps.stream().filter(step -> injectedSteps.contains(step.name())).toList();
    List<String> primaries = listPrimaries(steps);
    if (!primaries.equals(lastPrimaries)) {
      lastPrimaries = primaries;
      stopExpectingAcks();
    }
    if (primaries.size() == 1) {
      maxIdleMillis = computeMaxIdleMillis(steps, primaries.get(0));
    }
    if (primaries.size() != 1
        || context.monitor().isElectionUnderWay()
        || mayWithholdAcks(steps, primaries.get(0))) {
      stopExpectingAcks();
    } else if (rejectedCount > earlierRejectedCount
        && steps.stream().anyMatch(StepObservation::mayCauseElection)) {
      recordExplanation();
    } else if (interval.countAcks(primaries.get(0)) > 0) {
      recordAcks();
    } else if (acksExpected) {
      checkCommits(primaries.get(0));
    }
    steps.stream().filter(step -> pendingSteps.contains(step.name())).forEach(this::checkStep);
  }

  /** A primary that stops replying keeps its role, unless a step explains the missing status. */
  private List<String> listPrimaries(List<StepObservation> steps) {
    List<NodeStatus> statuses = context.monitor().listStatuses();
    List<String> primaries =
        statuses.stream().filter(NodeStatus::primary).map(NodeStatus::node).toList();
    if (!primaries.isEmpty() || !acksExpected) {
      return primaries;
    }
    String primary = lastPrimaries.get(0);
    return statuses.stream().anyMatch(status -> status.node().equals(primary))
            || affectsControllerLink(steps, primary)
        ? primaries
        : lastPrimaries;
  }

  private boolean affectsControllerLink(List<StepObservation> steps, String primary) {
    return Stream.concat(steps.stream(), harnessFaults.listStepsSoFar().stream())
        .filter(this::lastedUntilLastAck)
        .anyMatch(
            step ->
                topology.listProcesses(ProcessKind.CONTROLLER).stream()
                    .anyMatch(controller -> step.affectsLink(controller, primary)));
  }

  private long computeMaxIdleMillis(List<StepObservation> steps, String primary) {
    ClientAccess access = new ClientAccess(topology, primary);
    long delayMillis =
        steps.stream()
            .filter(this::lastedUntilLastAck)
            .filter(
                step ->
                    access.affectsAnyWorker(step) || InjectionWatch.mayDelayStatus(step, primary))
            .mapToLong(step -> delayByStep.getOrDefault(step.name(), Duration.ZERO).toMillis())
            .sum();
    return LoadRules.MAX_IDLE_MILLIS + MAX_DELAYS_PER_WRITE * delayMillis;
  }

  private boolean lastedUntilLastAck(StepObservation step) {
    return step.lastsBeyond(lastAckSample.millis() - ROLE_DELAY_MILLIS);
  }

  private boolean mayWithholdAcks(List<StepObservation> steps, String primary) {
    List<StepObservation> recent =
        steps.stream()
            .filter(step -> !delayByStep.containsKey(step.name()))
            .filter(step -> step.lastsBeyond(lastSample.millis() - ROLE_DELAY_MILLIS))
            .toList();
    // External steps have their own windows.
    return steps.stream().anyMatch(step -> step.resolveProperties().external())
        || new ClientAccess(topology, primary).listUnaffectedWorkers(recent).isEmpty()
        || recent.stream()
            .anyMatch(
                step -> InjectionWatch.mayDelayStatus(step, primary) || disturbsOtherProcess(step));
  }

  private boolean disturbsOtherProcess(StepObservation step) {
    return !step.resolveProperties().affectsLinks()
        && step.mayCauseElection()
        && step.targets().stream()
            .anyMatch(target -> !topology.hasKind(target, ProcessKind.DATABASE));
  }

  private void recordAcks() {
    acksExpected = true;
    idle = false;
    lastAckSample = lastSample;
    idleAfterSteps.removeAll(baselineByStep.keySet());
    pendingSteps.removeAll(baselineByStep.keySet());
    baselineByStep.clear();
  }

  private void recordExplanation() {
    idleAfterSteps.removeAll(pendingSteps);
    stopExpectingAcks();
  }

  private void stopExpectingAcks() {
    acksExpected = false;
    pendingSteps.clear();
    baselineByStep.clear();
  }

  private void checkCommits(String primary) {
    TrialSettings settings = context.plan().settings();
    boolean waitExpected =
        settings.replication().mode() != ReplicationMode.ASYNC || settings.load().waitForFsync();
    // The query is still needed: a node's own server files can make it synchronous.
    idle |= !waitExpected;
    LoadObservation ackSample = lastAckSample;
    context
        .timers()
        .awaitReply(
            context.cluster().findUnconfirmedCommit(primary), UnconfirmedCommitWatch.QUERY_TIMEOUT)
        .handle(
            (commit, failure) ->
                failure == null
                    ? commit.isPresent()
                    : waitExpected
                        && Failures.unwrapFailure(failure) instanceof UnsupportedOperationException)
        .thenAccept(
            mayWait -> {
              if (!ackSample.equals(lastAckSample)) {
                return;
              }
              idle = !mayWait;
              if (mayWait) {
                recordExplanation();
              }
            });
  }

  private void checkStep(StepObservation step) {
    if (step.status() != StepObservation.Status.APPLIED || !step.lastsBeyond(lastSample.millis())) {
      return;
    }
    if (isIdleSince(baselineByStep.computeIfAbsent(step.name(), name -> lastSample))) {
      idleAfterSteps.add(step.name());
    }
  }

  private boolean isIdleSince(LoadObservation start) {
    LoadInterval interval = new LoadInterval(start, lastSample);
    return idle
        && interval.countIncrease(LoadObservation::millis) > maxIdleMillis
        && interval.countIncrease(load -> load.countOffered() - load.stalled()) >= MIN_WRITE_COUNT;
  }
}
