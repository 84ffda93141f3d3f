package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.control.Credentials;
import org.lossmeter.systemtests.LossmeterProcess;

/** Attaches to a cluster through an agent of an inventory. */
@Tag("extended")
class AttachedInventoryTest {
  private static final List<String> SETTINGS =
      List.of(
          "database.type=redis",
          "database.cluster=staging",
          "replication.mode=async",
          "replication.ack_point=receive",
          "failover.detection_timeout=1s",
          "fault.type=none");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsWritesWithOrWithoutTheCoordinatorsOwnConfiguration(boolean configureCoordinator)
      throws Exception {
    AdapterContractTest.assumeInstalled("redis");
    try (RedisDeployment deployment = new RedisDeployment(directory)) {
      deployment.startServers();
      try (LossmeterProcess agent = startAgent(deployment)) {
        List<String> arguments = listTrialArguments(agent);
        if (configureCoordinator) {
          arguments.add("--local-config=local.yaml");
        }
        try (RunningTrial trial = new RunningTrial(directory, arguments.toArray(String[]::new))) {
          assertThat(trial.awaitResult(5).get("counts").get("present").asLong()).isPositive();
          trial.assertSecretAbsent(RedisDeployment.PASSWORD);
        }
      }
    }
  }

  @Test
  void secondTrialOnTheOwnersMachineWaitsForTheCleanupOfTheFirst() throws Exception {
    AdapterContractTest.assumeInstalled("redis");
    try (RedisDeployment deployment = new RedisDeployment(directory)) {
      deployment.startServers();
      try (LossmeterProcess agent = startAgent(deployment);
          RunningTrial first = startLongTrial(agent)) {
        List<String> arguments =
            new ArrayList<>(List.of("trial", "--output=second", "--local-config=local.yaml"));
        SETTINGS.forEach(setting -> arguments.addAll(List.of("--set", setting)));
        try (LossmeterProcess second = new LossmeterProcess(directory, arguments)) {
          second.awaitStderr("Waiting for cluster staging");
          assertThat(directory.resolve("restored")).doesNotExist();

          first.process.getHandle().destroy();

          second.awaitStderr("Starting");
          assertThat(directory.resolve("restored")).hasContent("staging");
        }
      }
    }
  }

  @Test
  void trialFinishesWithoutItsCoordinatorBesideAnUnreachableAgent() throws Exception {
    AdapterContractTest.assumeInstalled("redis");
    try (RedisDeployment deployment = new RedisDeployment(directory);
        Socket unreachable = new Socket()) {
      deployment.startServers();
      unreachable.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (LossmeterProcess agent = startAgent(deployment)) {
        List<String> arguments = listTrialArguments(agent);
        Path inventory = directory.resolve("inventory.yaml");
        String owner = Files.readString(inventory).split("\"", -1)[1];
        Files.write(
            inventory,
            Json.toBytes(
                Map.of("hosts", List.of("127.0.0.1:" + unreachable.getLocalPort(), owner))));
        Path configuration = directory.resolve("local.yaml");
        Files.writeString(
            configuration,
            Files.readString(configuration)
                .replace("cleanup_hook:", "owner: " + owner + "\n    cleanup_hook:"));
        arguments.addAll(List.of("load.duration=10s", "load.rate=100"));
        try (RunningTrial trial = new RunningTrial(directory, arguments.toArray(String[]::new))) {
          trial.process.awaitStderr("writing to");
          trial.process.killProcess();
        }

        agent.waitUntil(() -> Files.exists(findAttemptDirectory().resolve("recording/SHA256SUMS")));
        agent.getHandle().destroy();
        agent.awaitExit(143);
      }
      assertThat(directory.resolve("restored")).hasContent("staging");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartedOwnerCleansUpWithoutACoordinator(boolean nodesReachable) throws Exception {
    AdapterContractTest.assumeInstalled("redis");
    try (RedisDeployment deployment = new RedisDeployment(directory)) {
      deployment.startServers();
      try (LossmeterProcess agent = startAgent(deployment);
          RunningTrial trial = startLongTrial(agent)) {
        trial.process.killProcess();
        agent.killProcess();
      }
      assertThat(directory.resolve("restored")).doesNotExist();
      if (!nodesReachable) {
        deployment.stopServers();
      }

      try (LossmeterProcess agent = startAgent(deployment)) {
        agent.waitUntil(() -> !Files.exists(findAttemptDirectory().resolve("private/running")));
        assertThat(directory.resolve("restored")).hasContent("staging");
      }
    }
  }

  private RunningTrial startLongTrial(LossmeterProcess agent) throws Exception {
    List<String> arguments = listTrialArguments(agent);
    arguments.addAll(List.of("load.duration=10m", "load.rate=100"));
    RunningTrial trial = new RunningTrial(directory, arguments.toArray(String[]::new));
    trial.process.awaitStderr("writing to");
    return trial;
  }

  private Path findAttemptDirectory() throws IOException {
    try (Stream<Path> attempts = Files.list(directory.resolve("agent/attempts"))) {
      return attempts.findFirst().orElseThrow();
    }
  }

  /** Also writes the inventory, once {@code agent} listens. */
  private List<String> listTrialArguments(LossmeterProcess agent) throws Exception {
    agent.waitUntil(() -> agent.readStdout().endsWith(".\n"));
    Files.writeString(
        directory.resolve("inventory.yaml"),
        agent.readStdout().replaceFirst(".* on (.*)\\.", "hosts: [\"$1\"]"));
    List<String> arguments =
        new ArrayList<>(List.of("--inventory=inventory.yaml", "--credentials=credentials"));
    arguments.addAll(SETTINGS);
    return arguments;
  }

  private LossmeterProcess startAgent(RedisDeployment deployment) throws IOException {
    if (!Files.exists(directory.resolve("credentials"))) {
      Credentials.generate(directory.resolve("credentials"));
    }
    Files.writeString(directory.resolve("password"), RedisDeployment.PASSWORD);
    Files.writeString(
        directory.resolve("local.yaml"),
        """
        clusters:
          staging:
            nodes: ["127.0.0.1:%d", "127.0.0.1:%d", "127.0.0.1:%d"]
            password_file: password
            cleanup_hook: restore
        hooks:
          restore: [sh, -c, 'echo "$LOSSMETER_CLUSTER" >>restored']
        """
            .formatted(deployment.getPort(0), deployment.getPort(1), deployment.getPort(2)));
    return new LossmeterProcess(
        directory,
        "agent",
        "--data-directory=agent",
        "--listen=127.0.0.1:0",
        "--credentials=credentials",
        "--local-config=local.yaml");
  }
}
