package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.agent.process.OsProcesses;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.TrialSettings;

/** Ledger nodes of several attempts on one agent. */
class LedgerHostTest extends AgentFixture {
  private static final String FIRST = "1".repeat(16);
  private static final String SECOND = "2".repeat(16);
  private static final String THIRD = "3".repeat(16);

  private ProcessHandle host;

  @BeforeEach
  void startTwoNodes() throws IOException {
    startAgent();
    startAttempt(FIRST, SETTINGS, LEDGER);
    startAttempt(SECOND, SETTINGS, LEDGER);
    host = ProcessHandle.of(awaitNode(FIRST, 1).pid()).orElseThrow();
    assertThat(awaitNode(SECOND, 1).pid()).isEqualTo(host.pid());
  }

  /** The processes are read last, and their CPU time never falls. */
  @Test
  void attemptsTogetherCountTheAgentAndTheHostOnce() {
    AttemptStatus first = api.getAttempt(FIRST).join();
    AttemptStatus second = api.getAttempt(SECOND).join();
    ProcessHandle agent = ProcessHandle.current();

    assertThat(first.agentCpuNanos() + second.agentCpuNanos())
        .isBetween(1L, OsProcesses.readCpuNanos(agent));
    assertThat(first.processes().get(0).cpuNanos() + second.processes().get(0).cpuNanos())
        .isBetween(1L, OsProcesses.readCpuNanos(host));
    // The kernel's count of resident pages is approximate.
    assertThat(second.agentPeakResidentBytes())
        .isBetween(1L, OsProcesses.readPeakResidentBytes(agent) * 3 / 4);
  }

  @Test
  void nodeWithAnotherNumberHasAnotherHost() {
    startAttempt(THIRD, SETTINGS, "ledger-2");

    assertThat(awaitNode(THIRD, 1).pid()).isNotEqualTo(host.pid());
  }

  @Test
  void nodeOfAnAttemptWithHarnessFaultsHasItsOwnProcess() {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "harness_faults={at: 1s, steps: [{action: signal, signal: kill, target: ledger-1}]}"),
            2);
    startAttempt(THIRD, settings, LEDGER);

    assertThat(awaitNode(THIRD, 1).pid()).isNotEqualTo(host.pid());
  }

  @Test
  void nodeEndsAloneAndTheHostEndsWithItsLastNode() throws IOException {
    Endpoint firstAddress = getNode(FIRST).address();
    connectTo(firstAddress).close();

    stopAttempt(FIRST);

    assertThatThrownBy(() -> connectTo(firstAddress).close()).isInstanceOf(ConnectException.class);
    connectTo(getNode(SECOND).address()).close();
    assertThat(awaitNode(SECOND, 1).pid()).isEqualTo(host.pid());

    stopAttempt(SECOND);

    assertThat(host.isAlive()).isFalse();
  }

  @Test
  void allNodesRestartAfterACrashOfTheHost() {
    host.destroyForcibly();

    assertThat(awaitNode(FIRST, 2).pid()).isEqualTo(awaitNode(SECOND, 2).pid());
    for (String attemptId : List.of(FIRST, SECOND)) {
      assertThat(getNode(attemptId).getUnplannedCount(UnplannedFault.Kind.EXITED)).isEqualTo(1);
    }
  }

  @Test
  void stoppedHostGetsNoNewNodeAndIsKilledToEndOne() throws IOException {
    OsProcesses.sendSignal(Signal.STOP, List.of(host));

    startAttempt(THIRD, SETTINGS, LEDGER);
    long newPid = awaitNode(THIRD, 1).pid();
    stopAttempt(FIRST);

    assertThat(host.isAlive()).isFalse();
    assertThat(awaitNode(SECOND, 2).pid()).isEqualTo(newPid);
  }

  @Test
  void nodeThatCannotStartEndsAlone() throws IOException {
    Path dataDirectory = Path.of(getNode(FIRST).dataDirectory().replace(FIRST, THIRD));
    Files.createDirectories(dataDirectory.resolve("ledger.log"));

    startAttempt(THIRD, SETTINGS, LEDGER);
    waitUntil(() -> getNode(THIRD).getUnplannedCount(UnplannedFault.Kind.EXITED) > 0);

    assertThat(readLog(THIRD)).contains("failed start", "ledger.log");
    assertThat(readLog(FIRST)).doesNotContain("failed start");
    assertThat(awaitNode(FIRST, 1).pid()).isEqualTo(host.pid());
  }

  private ProcessStatus getNode(String attemptId) {
    return api.getAttempt(attemptId).join().processes().get(0);
  }

  private ProcessStatus awaitNode(String attemptId, int incarnation) {
    waitUntil(() -> getNode(attemptId).incarnation() == incarnation && getNode(attemptId).ready());
    return getNode(attemptId);
  }

  private void stopAttempt(String attemptId) {
    api.stopAttempt(GENERATION, attemptId, /* keepData= */ true).join();
  }

  private String readLog(String attemptId) throws IOException {
    return Files.readString(
        getDataDirectory()
            .resolve(Path.of("attempts", attemptId, "runtime", LEDGER, "output.log")));
  }

  private static Socket connectTo(Endpoint address) throws IOException {
    return new Socket(address.host(), address.port());
  }
}
