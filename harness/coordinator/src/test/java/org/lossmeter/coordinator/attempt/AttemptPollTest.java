package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Phase;
import org.lossmeter.control.ProcessFailure;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.SettingsLoader;

/** Each process has an agent of its own. */
class AttemptPollTest {
  private static final AttemptPlan PLAN = createPlan();
  private static final Invalidity ERROR = InvalidityRules.describeHarnessError("crash loop");

  private final Map<Endpoint, AttemptStatus> statuses = new HashMap<>();
  private final Set<Endpoint> lostAgents = new HashSet<>();

  AttemptPollTest() {
    PLAN.getAgents().forEach(agent -> statuses.put(agent, createStatus(false, List.of())));
  }

  @ParameterizedTest
  @CsvSource({
    "controller, RECORDING, true",
    "worker-1, LOAD, true",
    "worker-1, SEAL, false",
    "failover-manager, LOAD, true",
    "database-2, SETUP, true",
    "database-2, LOAD, false",
    "ledger-1, SETUP, true",
    "ledger-1, LOAD, false"
  })
  void endsAttemptOnlyIfItNeedsTheFailedProcess(String name, Phase phase, boolean expectedFatal) {
    addFailure(name);

    assertThat(createPoll(phase).findFatalFailure().isPresent()).isEqualTo(expectedFatal);
  }

  @Test
  void ignoresDeadDatabaseNodeIfAReplacementReportsSetupAfterTheFault() {
    addFailure("database-1");
    statuses.put(getAgent("controller"), createStatus(true, List.of()));

    assertThat(createPoll(Phase.SETUP).findFatalFailure()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "controller, HARNESS_FAILED, AGENT_LOST",
    "ledger-1 ledger-3, HARNESS_FAILED, AGENT_LOST",
    "database-1, HARNESS_FAILED, AGENT_LOST",
    "ledger-1, DEADLINE_MISSED,"
  })
  void attributesMissedDeadlineToTheHarnessOnlyIfItLostARequiredMachine(
      String names, Reason expectedReason, Invalidity.Cause expectedCause) {
    Stream.of(names.split(" ")).map(AttemptPollTest::getAgent).forEach(lostAgents::add);
    statuses.clear();

    Invalidity invalidity =
        createPoll(Phase.LOAD).explainMissedDeadline(Duration.ofMinutes(1), List.of());

    assertThat(invalidity.reason()).isEqualTo(expectedReason);
    assertThat(invalidity.cause()).isEqualTo(expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"controller,DISK_FULL", "ledger-1,"})
  void attributesErrorToFullDiskOfRequiredMachine(String name, Invalidity.Cause expectedCause) {
    setFaultCount(name, UnplannedFault.Kind.DISK_FULL, 1);
    AttemptPoll poll = createPoll(Phase.LOAD);

    assertThat(poll.listAgentsWithFullDisk()).containsExactly(getAgent(name));
    assertThat(findEnd(new AttemptSupervisor(PLAN), 1, ERROR, Duration.ZERO).orElseThrow().cause())
        .isEqualTo(expectedCause);
  }

  @Test
  void awaitsRecordingOfASlowAgentUntilItIsLost() {
    statuses.remove(getAgent("ledger-1"));
    assertThat(createPoll(Phase.DONE).findCompletion()).isEmpty();

    lostAgents.add(getAgent("ledger-1"));
    assertThat(createPoll(Phase.DONE).findCompletion().orElseThrow().cause())
        .isEqualTo(Invalidity.Cause.AGENT_LOST);
  }

  /** A first poll after round 1 is that of a coordinator that adopted the attempt. */
  @ParameterizedTest
  @CsvSource({"1,2,", "1,4,", "1,5,AGENT_LOST", "5,2,"})
  void agentRestartExplainsOnlyAnErrorOrMissedDeadlineOfItsRound(
      int firstPolledRound, int restartRound, Invalidity.Cause expectedCause) {
    AttemptSupervisor supervisor = new AttemptSupervisor(PLAN);
    for (int round = firstPolledRound; round <= 5; round++) {
      setFaultCount(
          "controller", UnplannedFault.Kind.AGENT_RESTARTED, round < restartRound ? 0 : 1);
      assertThat(findEnd(supervisor, round, null, Duration.ZERO)).isEmpty();
    }

    assertThat(findEnd(supervisor, 5, ERROR, Duration.ZERO).orElseThrow().cause())
        .isEqualTo(expectedCause);
    assertThat(findEnd(supervisor, 5, null, Duration.ofDays(9)).orElseThrow().cause())
        .isEqualTo(expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"false, 240", "true, 15"})
  void endsAttemptOnAnAttachedClusterInsteadOfMovingItsController(
      boolean stopConfirmed, int timeoutSeconds) {
    AttemptPlan plan =
        createPlan("database.cluster=staging", "fault.type=none", "load.duration=10m");
    Endpoint controllerAgent = AttemptPlans.getControllerAgent(plan);
    statuses.clear();
    plan.getAgents().forEach(agent -> statuses.put(agent, createStatus(false, List.of())));
    statuses.remove(controllerAgent);
    if (stopConfirmed) {
      statuses.put(
          controllerAgent,
          new AttemptStatus(false, null, List.of(), null, Set.of(), 0, 0, false, List.of(), 0));
    }
    AttemptPoll poll = new AttemptPoll(plan, Phase.LOAD, statuses, Set.of(controllerAgent));
    AttemptSupervisor supervisor = new AttemptSupervisor(plan);

    for (int second = 0; second <= timeoutSeconds; second++) {
      assertThat(supervisor.findEnd(poll, null, Duration.ofSeconds(second), ERROR)).isEmpty();
      assertThat(supervisor.moveLostController(poll, Duration.ofSeconds(second))).isFalse();
    }

    assertThat(supervisor.findEnd(poll, null, Duration.ofSeconds(timeoutSeconds + 1), ERROR))
        .map(Invalidity::cause)
        .contains(Invalidity.Cause.AGENT_LOST);
  }

  @Test
  void onlyAnExtendedRestorePostponesTheDeadline() {
    Duration elapsed = new AttemptDeadline(PLAN.settings()).computeTimeout().plusMinutes(5);
    AttemptSupervisor supervisor = new AttemptSupervisor(PLAN);
    AttemptProgress extended =
        new AttemptProgress(Phase.LOAD, 0, 0, 0, 0, "", null, null, null, 1, true);

    assertThat(findEnd(supervisor, 1, null, elapsed)).isPresent();
    assertThat(supervisor.findEnd(createPoll(Phase.LOAD), extended, elapsed, ERROR)).isEmpty();
  }

  private Optional<Invalidity> findEnd(
      AttemptSupervisor supervisor, int round, @Nullable Invalidity abort, Duration elapsed) {
    AttemptProgress progress =
        new AttemptProgress(Phase.LOAD, 0, 0, 0, 0, "", null, abort, null, round, false);
    return supervisor.findEnd(
        createPoll(Phase.LOAD), progress, elapsed, InvalidityRules.COORDINATOR_EXIT);
  }

  private void setFaultCount(String name, UnplannedFault.Kind kind, long count) {
    ProcessStatus process =
        new ProcessStatus(
            name,
            PLAN.getProcess(name).role(),
            1,
            getAgent(name),
            "",
            1,
            true,
            true,
            Map.of(kind, count),
            0,
            0,
            0);
    statuses.put(
        getAgent(name),
        new AttemptStatus(true, null, List.of(process), null, Set.of(), 0, 0, true, List.of(), 0));
  }

  private AttemptPoll createPoll(Phase phase) {
    return new AttemptPoll(PLAN, phase, statuses, lostAgents);
  }

  private void addFailure(String name) {
    statuses.put(
        getAgent(name),
        createStatus(
            false, List.of(new ProcessFailure(name, PLAN.getProcess(name).role(), "exited"))));
  }

  private static Endpoint getAgent(String name) {
    return PLAN.getProcess(name).agent();
  }

  private static AttemptStatus createStatus(boolean faultBegan, List<ProcessFailure> failures) {
    return new AttemptStatus(true, null, List.of(), null, Set.of(), 0, 0, faultBegan, failures, 0);
  }

  static AttemptPlan createPlan(String... overrides) {
    AttemptPlan loopback =
        LoopbackPlans.createPlan(SettingsLoader.load(null, List.of(overrides), 2));
    List<ProcessPlan> processes =
        loopback.processes().stream()
            .map(
                process ->
                    new ProcessPlan(
                        process.name(),
                        process.role(),
                        process.number(),
                        process.address(),
                        process.address()))
            .toList();
    return new AttemptPlan(
        loopback.attemptId(),
        loopback.token(),
        Map.of(),
        loopback.settings(),
        processes,
        List.of(),
        0);
  }
}
