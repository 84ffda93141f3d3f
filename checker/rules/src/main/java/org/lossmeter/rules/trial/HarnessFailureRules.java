package org.lossmeter.rules.trial;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/**
 * Decides which failures of machines end an attempt, and which exempt it, so that its rerun
 * replaces it. A slow agent is no such failure, and neither is the loss of a ledger minority.
 *
 * @param faults the failures that no external step can have caused
 * @param rounds the rounds so far; empty if {@code faults} have no times
 */
public record HarnessFailureRules(
    ProcessGraph topology, List<UnplannedFault> faults, List<RoundObservation> rounds) {
  /**
   * An agent stops an attempt that it was not asked about for this long, even if it is only slow.
   */
  public static final Duration AGENT_LEASE = Duration.ofSeconds(60);

  private static final int MAX_FAILED_ROUND_COUNT = 3;

  private static final ProcessKind[] HARNESS_KINDS = {
    ProcessKind.LEDGER, ProcessKind.CONTROLLER, ProcessKind.WORKER
  };

  private static final Map<UnplannedFault.Kind, Invalidity.Cause> CAUSES =
      Map.of(
          UnplannedFault.Kind.AGENT_LOST,
          Invalidity.Cause.AGENT_LOST,
          UnplannedFault.Kind.AGENT_RESTARTED,
          Invalidity.Cause.AGENT_LOST,
          UnplannedFault.Kind.DISK_FULL,
          Invalidity.Cause.DISK_FULL,
          UnplannedFault.Kind.VOLUME_FAILED,
          Invalidity.Cause.VOLUME_FAILED,
          UnplannedFault.Kind.GATEWAY_FAILED,
          Invalidity.Cause.GATEWAY_FAILED);

  /**
   * Takes the failures from {@code trial}, except those of machines that an external step had hit.
   */
  public static HarnessFailureRules of(TrialRecord trial) {
    Observations observed = Objects.requireNonNullElse(trial.observations(), Observations.NONE);
    return new HarnessFailureRules(
        observed.topology(),
        observed.unplannedFaults().stream()
            .filter(fault -> !mayFollowExternalStep(trial, observed, fault))
            .toList(),
        observed.rounds());
  }

  /**
   * {@code externalSteps} is whether such a step may have hit a machine of the system under test.
   */
  public static HarnessFailureRules ofRunningAttempt(
      ProcessGraph topology,
      List<UnplannedFault> faults,
      List<RoundObservation> rounds,
      boolean externalSteps) {
    return new HarnessFailureRules(
        topology,
        faults.stream()
            .filter(
                fault ->
                    !externalSteps
                        || Stream.of(HARNESS_KINDS)
                            .anyMatch(kind -> topology.hasKind(fault.process(), kind)))
            .toList(),
        rounds);
  }

  /**
   * Returns whether an agent that has answered no poll for {@code silence} is lost, and not slow.
   */
  public static boolean isLost(Duration silence) {
    return silence.compareTo(AGENT_LEASE) >= 0;
  }

  /** Returns why no further round can be conclusive, if that is so. A controller is replaced. */
  public Optional<Invalidity> findFatalFailure() {
    return streamFailures(ProcessKind.LEDGER, ProcessKind.CONTROLLER)
        .findFirst()
        .map(fault -> describeFailure(fault, ""));
  }

  /**
   * Adds the evidence, if any, that a failed machine caused the error or timeout {@code failure}.
   */
  public Invalidity attributeError(Invalidity failure) {
    if (failure.cause() != null
        || (failure.reason() != Reason.HARNESS_FAILED
            && failure.reason() != Reason.DEADLINE_MISSED)) {
      return failure;
    }
    return attributeTo(
        (hasFailedLedgerMajority() ? streamFailures() : streamFailures(ProcessKind.LEDGER))
            .filter(this::reachesLastRound),
        failure);
  }

  /**
   * Decides whether the harness or the system under test kept the final read of {@code trial} from
   * succeeding. Even a worker's machine can, because a step needs the agents of its peers.
   */
  public static Invalidity attributeReadFailure(TrialRecord trial, Invalidity failure) {
    if (failure.reason() == Reason.FINAL_READ_FAILED
        && EarlyEndRules.of(trial).flatMap(EarlyEndRules::findDeficiency).isPresent()) {
      // The database had already failed while every machine answered.
      return failure;
    }
    HarnessFailureRules rules = of(trial);

    Observations observed = Objects.requireNonNull(trial.observations());
    RoleHistory history = new RoleHistory(observed.roles());
    RoundObservation lastRound = observed.getRound(observed.rounds().size());
    long deadlineMillis = trial.findMillis("/failover/deadline").orElse(0L);
    return rules.attributeTo(
        rules
            .streamFailures(ProcessKind.LEDGER)
            .filter(rules::reachesLastRound)
            .filter(
                fault ->
                    !hadMissedFailover(
                        history,
                        lastRound,
                        deadlineMillis,
                        Objects.requireNonNull(fault.startMillis()))),
        attributeToStep(observed.rounds().size(), lastRound, failure));
  }

  /**
   * Returns whether steps have failed in so many consecutive {@code rounds} that more are futile.
   */
  public static boolean keepsFailingSteps(List<RoundObservation> rounds) {
    return rounds.size() >= MAX_FAILED_ROUND_COUNT
        && rounds.subList(rounds.size() - MAX_FAILED_ROUND_COUNT, rounds.size()).stream()
            .allMatch(round -> findFailedStep(round).isPresent());
  }

  /** Returns whether a machine that round {@code number} needed failed between its reads. */
  public boolean hasFailedInRound(int number) {
    long startMillis = number == 1 ? Long.MIN_VALUE : rounds.get(number - 2).findEndMillis();
    // A failure after the last read under load belongs to the trailing round.
    ReadObservation read = number > rounds.size() ? null : rounds.get(number - 1).read();
    long endMillis =
        (read == null || (number == rounds.size() && read.name() == null))
            ? Long.MAX_VALUE
            : read.endMillis();
    return hasFailedBetween(startMillis, endMillis);
  }

  /**
   * Adds the rounds with a read that a failed machine disturbed. A controller's machine can fail
   * many rounds before whatever ended the attempt as {@code failure}.
   */
  public Invalidity addDisturbedRounds(Invalidity failure) {
    List<Integer> numbers = new ArrayList<>();
    long startMillis = Long.MIN_VALUE;
    for (int number = 1; number <= rounds.size(); number++) {
      RoundObservation round = rounds.get(number - 1);
      if (round.read() != null && hasFailedBetween(startMillis, round.findEndMillis())) {
        numbers.add(number);
      }
      startMillis = round.findEndMillis();
    }
    return failure.withDisturbedRounds(numbers);
  }

  /** Returns the failures of needed machines since the read before the last round. */
  public List<UnplannedFault> listFailuresOfLastRound() {
    return streamFailures(ProcessKind.LEDGER).filter(this::reachesLastRound).toList();
  }

  /**
   * Returns whether a step that failed explains the {@code failure} of the read of {@code round}.
   */
  public static boolean isExplainedByStep(RoundObservation round, Invalidity failure) {
    return attributeToStep(/* number= */ 1, round, failure).cause() != null;
  }

  /** Returns whether a step that failed explains why {@code round} has no single primary. */
  public static boolean mayLackPrimary(RoundObservation round) {
    return findFailedStep(round).or(() -> findStalledPromotion(round)).isPresent();
  }

  public boolean hasFailedBetween(long startMillis, long endMillis) {
    return streamFailures(ProcessKind.LEDGER)
        .anyMatch(fault -> fault.overlaps(startMillis, endMillis));
  }

  /**
   * Returns whether the cluster had used up {@code failover.deadline} for {@code round} by {@code
   * millis}, and had no single primary. No later failure of the harness explains that.
   */
  static boolean hadMissedFailover(
      RoleHistory history, RoundObservation round, long deadlineMillis, long millis) {
    return round.read() == null
        && round.effectsEndMillis() != null
        && millis - round.effectsEndMillis() >= deadlineMillis
        && history.listPrimaries(millis).size() != 1
        && !wasPrimaryOnlySilent(history, millis);
  }

  /** A paused machine hides its primary, which is still the only one when it replies again. */
  private static boolean wasPrimaryOnlySilent(RoleHistory history, long millis) {
    return history.listPrimaries(millis).isEmpty()
        && history.listStates(millis, Long.MAX_VALUE).stream()
            .filter(state -> !state.primaries().isEmpty())
            .findFirst()
            .flatMap(RoleHistory.State::findSolePrimary)
            .filter(primary -> history.findLastPrimary(millis).equals(Optional.of(primary)))
            .isPresent();
  }

  /** No node of an attached cluster shares a machine with the agent that the placement names. */
  private static boolean mayFollowExternalStep(
      TrialRecord trial, Observations observed, UnplannedFault fault) {
    String machine = trial.placement().get(fault.process());
    return !trial.settings().at("/database/cluster").isTextual()
        && observed.rounds().stream()
            .flatMap(round -> round.steps().stream())
            .filter(step -> step.injectsFault() && step.properties().external())
            .filter(step -> fault.overlaps(step.startMillis(), Long.MAX_VALUE))
            .flatMap(step -> step.targets().stream())
            .anyMatch(target -> Objects.equals(trial.placement().get(target), machine));
  }

  /** A failure that the attempt outlasted by a round's read explains nothing that followed. */
  private boolean reachesLastRound(UnplannedFault fault) {
    return rounds.size() < 2
        || fault.overlaps(rounds.get(rounds.size() - 2).findEndMillis(), Long.MAX_VALUE);
  }

  private boolean hasFailedLedgerMajority() {
    List<String> nodes = topology.listProcesses(ProcessKind.LEDGER);
    long failedCount =
        streamFailures()
            .filter(this::reachesLastRound)
            .map(UnplannedFault::process)
            .distinct()
            .filter(nodes::contains)
            .count();
    return 2 * failedCount > nodes.size();
  }

  static boolean isMachineFailure(UnplannedFault fault) {
    return CAUSES.containsKey(fault.kind());
  }

  /** The earliest failure comes first. */
  private Stream<UnplannedFault> streamFailures(ProcessKind... ignoredKinds) {
    return faults.stream()
        .filter(HarnessFailureRules::isMachineFailure)
        .sorted(
            Comparator.comparingLong(fault -> Objects.requireNonNullElse(fault.startMillis(), 0L)))
        .filter(
            fault ->
                Stream.of(ignoredKinds).noneMatch(kind -> topology.hasKind(fault.process(), kind)));
  }

  private Invalidity attributeTo(Stream<UnplannedFault> evidence, Invalidity failure) {
    Invalidity attributed =
        evidence
            .findFirst()
            .map(fault -> describeFailure(fault, ", and " + failure.detail()))
            .orElse(failure);
    return failure.beforeFault() ? attributed.markBeforeFault() : attributed;
  }

  private Invalidity describeFailure(UnplannedFault fault, String consequence) {
    Invalidity failure =
        InvalidityRules.describeHarnessError(fault.describeFault() + consequence)
            .withCause(Objects.requireNonNull(CAUSES.get(fault.kind())));
    Long startMillis = fault.startMillis();
    return startMillis == null
        ? failure
        : failure.withFirstDisturbedRound(
            1 + Lists.countMatches(rounds, round -> round.findEndMillis() <= startMillis));
  }

  /**
   * A failed step explains a cluster without a single primary, but no failed read of one. A stalled
   * step explains only that the node which it was to promote is no primary.
   */
  private static Invalidity attributeToStep(
      int number, RoundObservation round, Invalidity failure) {
    return findFailedStep(round)
        .filter(step -> failure.reason() != Reason.FINAL_READ_FAILED)
        .or(() -> findStalledPromotion(round).filter(step -> failure.reason() == Reason.NO_PRIMARY))
        .map(
            step ->
                InvalidityRules.describeHarnessError(
                        "step '%s' failed (%s), and %s"
                            .formatted(step.name(), step.detail(), failure.detail()))
                    .withCause(Invalidity.Cause.STEP_FAILED)
                    .withFirstDisturbedRound(number))
        .orElse(failure);
  }

  private static Optional<StepObservation> findStalledPromotion(RoundObservation round) {
    return round.steps().stream()
        .filter(step -> step.action().equals("promote"))
        .filter(step -> step.failure() == StepObservation.Failure.AGENT_STALLED)
        .findFirst();
  }

  static Optional<StepObservation> findFailedStep(RoundObservation round) {
    return round.steps().stream()
        .filter(step -> step.status() == StepObservation.Status.FAILED)
        .findFirst();
  }
}
