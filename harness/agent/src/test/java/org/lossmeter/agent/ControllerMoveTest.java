package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.control.BoundStep;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** What an agent does when the coordinator moves an attempt's controller. */
class ControllerMoveTest extends AgentFixture {
  @BeforeEach
  void setUp() throws IOException {
    startAgent();
  }

  @Test
  void refusesTheCommandsOfAReplacedController() {
    startAttempt(LEDGER);
    awaitIncarnation(1);
    api.startAttempt(GENERATION, getPlan().withControllerGeneration(1)).join();
    BoundStep kill = new BoundStep("kill", KILL, List.of(LEDGER), List.of());

    for (CompletableFuture<Void> reply :
        List.of(
            api.applyFault(ATTEMPT_ID, 0, kill),
            api.revertFaults(ATTEMPT_ID, 0, ""),
            api.discardFrom(ATTEMPT_ID, 0, APPENDER),
            api.runHook(ATTEMPT_ID, 0, "fault", Map.of(), Duration.ofMinutes(1)),
            api.restoreNode(ATTEMPT_ID, 0, 1, SHELL, APPENDER, "", new byte[0]),
            api.finishWorkers(ATTEMPT_ID, 0))) {
      assertThatThrownBy(reply::join).hasMessageContaining("was replaced by one of generation 1");
    }
    assertThat(getProcess().incarnation()).isEqualTo(1);

    api.applyFault(ATTEMPT_ID, 1, kill).join();
    awaitIncarnation(2);
  }

  @Test
  void controllerThatMovesBackShowsNoRestartOfTheAgent() {
    startAttempt("controller");
    waitUntil(() -> getProcess().running());
    AttemptPlan first = getPlan();
    ProcessPlan other = first.getProcess(LEDGER);
    List<ProcessPlan> moved =
        first.processes().stream()
            .map(
                process ->
                    process.role() == Role.CONTROLLER
                        ? new ProcessPlan(
                            process.name(),
                            process.role(),
                            process.number(),
                            other.agent(),
                            other.address())
                        : process)
            .toList();

    api.startAttempt(GENERATION, first.withProcesses(moved).withControllerGeneration(1)).join();
    api.startAttempt(GENERATION, first.withControllerGeneration(2)).join();

    assertThat(getProcess().getUnplannedCount(UnplannedFault.Kind.AGENT_RESTARTED)).isZero();
  }

  private AttemptPlan getPlan() {
    return api.listAttempts().join().stream()
        .map(listing -> listing.plan())
        .filter(plan -> plan != null)
        .findFirst()
        .orElseThrow();
  }
}
