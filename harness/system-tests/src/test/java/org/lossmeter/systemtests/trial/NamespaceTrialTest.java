package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.agent.network.Gateway;
import org.lossmeter.agent.network.NamespaceBackend;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.systemtests.LossmeterProcess;

/** Trials whose link faults between servers are packet drops in the kernel. */
class NamespaceTrialTest {
  private static final String NETWORK = "conditions.network=namespace";

  @TempDir Path directory;

  @BeforeEach
  void assumeNamespaces() {
    try {
      NamespaceBackend.checkMachine(SettingsLoader.load(null, List.of(NETWORK), 2));
    } catch (UsageException e) {
      Assumptions.abort(e.getMessage());
    }
  }

  @Tag("extended")
  @Test
  void partitionCountsDroppedPacketsForEachPeer() throws IOException {
    try (RunningTrial trial =
        new RunningTrial(directory, NETWORK, "fault.type=one-way-partition")) {
      trial.awaitResult(0);

      assertThat(
              trial.readJson("recording/trial.json").at("/observations/rounds/0/steps/0/effects"))
          .filteredOn(effect -> effect.has("peer") && effect.get("count").asLong() > 0)
          .extracting(effect -> effect.get("peer").asText())
          .containsExactlyInAnyOrder("database-2", "database-3", "failover-manager");
      assertThat(trial.process.readStdout()).contains("network=namespace");
    }
  }

  @Tag("extended")
  @Tag("postgresql")
  @ParameterizedTest
  @CsvSource({
    NETWORK,
    "database.type=postgresql failover.manager=patroni failover.detection_timeout=6s replication.mode=async"
  })
  void noProcessAndSoNoNamespaceOutlivesAKilledAgent(String settings) throws Exception {
    String[] overrides = settings.split(" ");
    AdapterContractTest.assumeRunnable(List.of(overrides));
    try (RunningTrial trial = new RunningTrial(directory, overrides)) {
      ProcessHandle node = trial.awaitLoad().get("database-1");
      ProcessHandle agent = node.parent().orElseThrow();
      List<ProcessHandle> descendants = agent.descendants().toList();
      assertThat(readNamespace(node)).isPresent().isNotEqualTo(readNamespace(agent));

      agent.destroyForcibly();

      await()
          .atMost(LossmeterProcess.TIMEOUT)
          .until(() -> descendants.stream().allMatch(process -> readNamespace(process).isEmpty()));
    }
  }

  @Tag("extended")
  @Test
  void exitOfTheGatewayIsAHarnessFailure() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, NETWORK, "failover.deadline=5s")) {
      ProcessHandle agent = trial.awaitLoad().get("database-1").parent().orElseThrow();

      agent
          .descendants()
          .filter(
              child -> ServerPowerCutTest.readCommandLine(child).contains(Gateway.class.getName()))
          .findFirst()
          .orElseThrow()
          .destroyForcibly();

      assertThat(trial.awaitResult(4).toString()).contains("harness_failed", "gateway_failed");
    }
  }

  @Test
  void refusesToSpreadNamespacesOverMachines() {
    assertThatThrownBy(() -> SettingsLoader.load(null, List.of(NETWORK, "placement=spread"), 2))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("network: proxy");
  }

  /** Returns empty once {@code process} has exited. */
  private static Optional<Path> readNamespace(ProcessHandle process) {
    try {
      return Optional.of(Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/ns/net")));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
