package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Phase;
import org.lossmeter.control.ProcessFailure;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** When the coordinator replaces a ledger node, and in which order the agents get the plan. */
class LedgerReplacementTest {
  private static final AttemptPlan PLAN = AttemptPollTest.createPlan();
  private static final Endpoint SPARE = new Endpoint("spare", 1);
  private static final Endpoint OTHER_SPARE = new Endpoint("spare", 2);

  private final AttemptSupervisor supervisor = new AttemptSupervisor(PLAN);
  private final Map<Endpoint, AttemptStatus> statuses = new HashMap<>();
  private final Set<String> nodesWithFullDisk = new HashSet<>();
  private final Map<String, Long> fullDiskCounts = new HashMap<>();
  private Phase phase = Phase.LOAD;
  private Duration elapsed = Duration.ZERO;

  LedgerReplacementTest() {
    PLAN.processes().forEach(process -> reportProcess(process.name(), /* ready= */ true));
  }

  @Test
  void replacesANodeOnlyIfItsAgentStaysSilent() {
    loseMachine("ledger-2");
    assertThat(pollForSeconds(3)).isEmpty();
    reportProcess("ledger-2", /* ready= */ true);
    assertThat(pollForSeconds(1)).isEmpty();
    loseMachine("ledger-2");

    assertThat(pollForSeconds(3)).isEmpty();
    assertThat(pollForSeconds(3)).contains("ledger-2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledger-3", "controller"})
  void replacesNoNodeWithoutAMajorityOrAController(String otherProcess) {
    loseMachine("ledger-2");
    loseMachine(otherProcess);

    assertThat(pollForSeconds(60)).isEmpty();
  }

  @Test
  void replacesARunningNodeOnlyIfItsDiskStaysFull() {
    nodesWithFullDisk.add("ledger-2");
    assertThat(pollForSeconds(2)).isEmpty();
    nodesWithFullDisk.clear();
    assertThat(pollForSeconds(60)).isEmpty();

    nodesWithFullDisk.add("ledger-2");

    assertThat(pollForSeconds(5)).contains("ledger-2");
  }

  @Test
  void nodeWithAFullDiskIsNoPartOfTheMajorityForAReplacement() {
    nodesWithFullDisk.add("ledger-2");
    loseMachine("ledger-1");

    assertThat(pollForSeconds(60)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, ledger-2", "true, ''"})
  void replacesANodeInACrashLoopUnlessItHasRecovered(boolean ready, String expectedName) {
    reportProcess("ledger-2", ready);
    Endpoint agent = PLAN.getProcess("ledger-2").agent();
    List<ProcessFailure> failures = List.of(new ProcessFailure("ledger-2", Role.LEDGER, "EIO"));
    statuses.put(
        agent,
        new AttemptStatus(
            true, null, statuses.get(agent).processes(), null, Set.of(), 0, 0, true, failures, 0));

    assertThat(pollForSeconds(5).orElse("")).isEqualTo(expectedName);
  }

  @Test
  void omitsAReplacedNodeThatItsAgentStillReports() {
    supervisor.replaceLedgerNode("ledger-1", SPARE, SPARE);
    reportProcess("ledger-1", /* ready= */ true);

    assertThat(AttemptPoll.omitReplacedNodes(supervisor.getPlan(), statuses).values())
        .flatExtracting(AttemptStatus::processes)
        .filteredOn(process -> process.name().equals("ledger-1"))
        .extracting(ProcessStatus::address)
        .containsExactly(SPARE);
  }

  @Test
  void replacesNoNodeOnceTheLoadHasEnded() {
    phase = Phase.SEAL;
    loseMachine("ledger-2");

    assertThat(pollForSeconds(60)).isEmpty();
  }

  @Test
  void replacesNoSecondNodeUntilTheFirstHasCaughtUp() {
    loseMachine("ledger-1");
    supervisor.replaceLedgerNode("ledger-1", SPARE, SPARE);
    reportProcess("ledger-1", /* ready= */ false);
    loseMachine("ledger-2");
    assertThat(pollForSeconds(60)).isEmpty();

    reportProcess("ledger-1", /* ready= */ true);
    assertThat(pollForSeconds(1)).contains("ledger-2");
  }

  @Test
  void startsAReplacementOnlyAfterAMajorityHasThePlan() {
    loseMachine("ledger-1");
    supervisor.replaceLedgerNode("ledger-1", SPARE, SPARE);
    statuses.put(SPARE, createStatus(List.of()));
    Set<Endpoint> outdated = new HashSet<>(supervisor.getPlan().getAgents());

    for (String survivor : List.of("ledger-2", "ledger-3")) {
      Endpoint agent = PLAN.getProcess(survivor).agent();
      assertThat(createPoll().mayReceivePlan(SPARE, outdated)).isFalse();
      assertThat(createPoll().mayReceivePlan(agent, outdated)).isTrue();
      outdated.remove(agent);
    }
    assertThat(createPoll().mayReceivePlan(SPARE, outdated)).isTrue();
  }

  @Test
  void secondReplacementWithTheSameStartNumberIsIncompatible() {
    AttemptPlan replaced = PLAN.replaceLedgerNode("ledger-1", SPARE, SPARE);

    assertThat(replaced.isCompatibleWith(PLAN)).isTrue();
    assertThat(
            replaced
                .replaceLedgerNode("ledger-1", OTHER_SPARE, OTHER_SPARE)
                .isCompatibleWith(replaced))
        .isTrue();
    assertThat(
            PLAN.replaceLedgerNode("ledger-1", OTHER_SPARE, OTHER_SPARE).isCompatibleWith(replaced))
        .isFalse();
    assertThat(PLAN.withControllerGeneration(1).isCompatibleWith(replaced)).isFalse();
  }

  @Test
  void delaysACatchUpOnlyWhileOneOfItsSourcesIsAtItsLimit() {
    CatchUpLimit limit = new CatchUpLimit(agent -> 2);
    assertThat(limit.tryBeginCatchUp("first", Set.of(SPARE), elapsed)).isTrue();
    assertThat(limit.tryBeginCatchUp("second", Set.of(SPARE), elapsed)).isTrue();

    assertThat(limit.tryBeginCatchUp("third", Set.of(SPARE, OTHER_SPARE), elapsed)).isFalse();
    assertThat(limit.tryBeginCatchUp("fourth", Set.of(OTHER_SPARE), elapsed)).isTrue();
    assertThat(limit.tryBeginCatchUp("second", Set.of(SPARE), elapsed)).isTrue();
    limit.endCatchUp("first");
    assertThat(limit.tryBeginCatchUp("third", Set.of(SPARE, OTHER_SPARE), elapsed)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, 120, false", "true, 1, true", "false, 121, true"})
  void endsACatchUpWhenItsNodeIsInServiceOrAtTheTimeout(
      boolean ready, int secondCount, boolean expectedEnd) {
    CatchUpLimit limit = new CatchUpLimit(agent -> 1);
    Set<Endpoint> sourceAgents = Set.of(PLAN.getProcess("ledger-2").agent());
    limit.tryBeginCatchUp(PLAN.attemptId(), sourceAgents, elapsed);
    supervisor.replaceLedgerNode("ledger-1", SPARE, SPARE);
    reportProcess("ledger-1", ready);

    limit.recordPoll(createPoll(), Duration.ofSeconds(secondCount));

    assertThat(limit.tryBeginCatchUp("other", sourceAgents, elapsed)).isEqualTo(expectedEnd);
  }

  private Optional<String> pollForSeconds(int secondCount) {
    Optional<ProcessPlan> lost = Optional.empty();
    for (int second = 0; second < secondCount && lost.isEmpty(); second++) {
      elapsed = elapsed.plusSeconds(1);
      for (String name : nodesWithFullDisk) {
        fullDiskCounts.merge(name, 2L, Long::sum);
        reportProcess(name, /* ready= */ true);
      }
      lost = supervisor.findLostLedgerNode(createPoll(), elapsed);
    }
    return lost.map(ProcessPlan::name);
  }

  private AttemptPoll createPoll() {
    return new AttemptPoll(supervisor.getPlan(), phase, statuses, Set.of());
  }

  private void loseMachine(String name) {
    statuses.remove(supervisor.getPlan().getProcess(name).agent());
  }

  private void reportProcess(String name, boolean ready) {
    ProcessPlan process = supervisor.getPlan().getProcess(name);
    statuses.put(
        process.agent(),
        createStatus(
            List.of(
                new ProcessStatus(
                    name,
                    process.role(),
                    1,
                    process.address(),
                    "",
                    1,
                    true,
                    ready,
                    Map.of(UnplannedFault.Kind.DISK_FULL, fullDiskCounts.getOrDefault(name, 0L)),
                    0,
                    0,
                    0))));
  }

  private static AttemptStatus createStatus(List<ProcessStatus> processes) {
    return new AttemptStatus(true, null, processes, null, Set.of(), 0, 0, true, List.of(), 0);
  }
}
