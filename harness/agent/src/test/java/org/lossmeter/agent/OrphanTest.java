package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.process.Commands;

/**
 * Each test starts with an agent process and a stopped process tree without parent-death signal.
 */
class OrphanTest extends AgentFixture {
  private LocalAgent localAgent;
  private ProcessHandle agentProcess;
  private List<ProcessHandle> tree;
  private List<ProcessHandle> descendants;

  @BeforeEach
  void startStoppedTree() throws IOException {
    localAgent = LocalAgent.start(getDataDirectory(), null);
    api = localAgent.getClient().getApi();
    tree = startShell();
    applyFault("stop", STOP);
    agentProcess = tree.get(0).parent().orElseThrow();
    descendants = agentProcess.descendants().toList();
  }

  @AfterEach
  void killRemainingProcesses() throws IOException {
    localAgent.close();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void endOfInputStopsAgentAndDeletesData() throws IOException {
    Path dataDirectory = Path.of(getProcess().dataDirectory());

    localAgent.close();

    assertThat(agentProcess.isAlive()).isFalse();
    awaitExits(descendants);
    assertThat(dataDirectory).doesNotExist();
  }

  @Test
  void killedAgentLeavesNoProcess() {
    agentProcess.destroyForcibly();

    awaitExits(descendants);
  }

  @Test
  @Timeout(50)
  void stoppedAgentIsKilledWithoutTheExitTimeout() throws IOException {
    Commands.runCommand(List.of("sh", "-c", "kill -s STOP " + agentProcess.pid()), Map.of());
    await().until(() -> readState(agentProcess.pid()) == 'T');

    localAgent.close();

    awaitExits(descendants);
  }

  @Test
  void killedRootLeavesNoChild() {
    tree.get(0).destroyForcibly();

    awaitExits(tree);
  }

  @Test
  void nextAgentKillsOrphansOfKilledWatchdog() throws IOException {
    List<ProcessHandle> watchdogs =
        descendants.stream().filter(handle -> !tree.contains(handle)).toList();
    watchdogs.forEach(ProcessHandle::destroyForcibly);
    awaitExits(watchdogs);
    agentProcess.destroyForcibly();
    localAgent.close();
    assertThat(tree).allMatch(handle -> readState(handle.pid()) == 'T');

    localAgent = LocalAgent.start(getDataDirectory(), null);

    awaitExits(tree);
    assertThat(localAgent.getClient().getApi().listAttempts().join())
        .isNotEmpty()
        .noneMatch(AttemptListing::active);
  }
}
