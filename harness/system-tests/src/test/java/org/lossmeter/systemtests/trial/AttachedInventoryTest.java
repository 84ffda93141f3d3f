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
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.control.Credentials;
import org.lossmeter.process.Uptime;
import org.lossmeter.systemtests.LossmeterProcess;

/** Attaches to a cluster through an agent of an inventory. */
@Tag("extended")
class AttachedInventoryTest {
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
  void renewsTheLeaseAndRunsADeferredCleanupHookOnce() throws Exception {
    AdapterContractTest.assumeInstalled("redis");
    try (RedisDeployment deployment = new RedisDeployment(directory)) {
      deployment.startServers();
      try (LossmeterProcess agent = startAgent(deployment)) {
        List<String> arguments = listTrialArguments(agent);
        arguments.addAll(List.of("load.duration=5m", "load.rate=100"));
        try (RunningTrial trial = new RunningTrial(directory, arguments.toArray(String[]::new))) {
          trial.process.awaitStderr("writing to");
          Path leaseFile = findLeaseFile();
          assertThat(leaseFile).exists();
          String grant = Files.readString(leaseFile);
          trial.process.waitUntil(() -> !Files.readString(leaseFile).equals(grant));

          // A lease of an earlier boot has expired. The next renewal is not due for 10 s.
          DurableFiles.replace(leaseFile, Json.toBytes(new Uptime("earlier", 0)));
          agent.awaitStderr("is deferred");
          trial.awaitResult(4);

          assertThat(directory.resolve("restored")).hasContent("staging");
        }
      }
    }
  }

  @Test
  void agentRenewsTheLeaseAfterTheCoordinatorsDeath() throws Exception {
    AdapterContractTest.assumeInstalled("redis");
    try (RedisDeployment deployment = new RedisDeployment(directory)) {
      deployment.startServers();
      try (LossmeterProcess agent = startAgent(deployment)) {
        List<String> arguments = listTrialArguments(agent);
        arguments.addAll(List.of("load.duration=10m", "load.rate=100"));
        try (RunningTrial trial = new RunningTrial(directory, arguments.toArray(String[]::new))) {
          trial.process.awaitStderr("writing to");
          trial.process.killProcess();
        }
        Path leaseFile = findLeaseFile();
        Uptime exit = Uptime.readClock();
        DurableFiles.replace(
            leaseFile, Json.toBytes(new Uptime(exit.bootId(), exit.millis() - 120_000)));

        agent.waitUntil(
            () ->
                Json.fromBytes(Files.readAllBytes(leaseFile), Uptime.class).millis()
                    > exit.millis());
        assertThat(directory.resolve("restored")).doesNotExist();
      }
    }
  }

  @Test
  void rebootedAgentCleansUpWithoutACoordinator() throws Exception {
    AdapterContractTest.assumeInstalled("redis");
    try (RedisDeployment deployment = new RedisDeployment(directory);
        Socket reservation = new Socket()) {
      deployment.startServers();
      reservation.setReuseAddress(true);
      reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      try (LossmeterProcess agent = startAgent(deployment, reservation.getLocalPort())) {
        List<String> arguments = listTrialArguments(agent);
        arguments.addAll(List.of("load.duration=10m", "load.rate=100"));
        try (RunningTrial trial = new RunningTrial(directory, arguments.toArray(String[]::new))) {
          trial.process.awaitStderr("writing to");
          trial.process.killProcess();
        }
        agent.killProcess();
      }
      Path leaseFile = findLeaseFile();
      DurableFiles.replace(leaseFile, Json.toBytes(new Uptime("earlier", 0)));
      assertThat(directory.resolve("restored")).doesNotExist();

      try (LossmeterProcess agent = startAgent(deployment, reservation.getLocalPort())) {
        agent.waitUntil(() -> !Files.exists(leaseFile));
        assertThat(directory.resolve("restored")).hasContent("staging");
      }
    }
  }

  private Path findLeaseFile() throws IOException {
    try (Stream<Path> attempts = Files.list(directory.resolve("agent/attempts"))) {
      return attempts.findFirst().orElseThrow().resolve("cluster-lease.json");
    }
  }

  /** Also writes the inventory, once {@code agent} listens. */
  private List<String> listTrialArguments(LossmeterProcess agent) throws Exception {
    agent.waitUntil(() -> agent.readStdout().endsWith(".\n"));
    Files.writeString(
        directory.resolve("inventory.yaml"),
        agent.readStdout().replaceFirst(".* on (.*)\\.", "hosts: [\"$1\"]"));
    return new ArrayList<>(
        List.of(
            "--inventory=inventory.yaml",
            "--credentials=credentials",
            "database.type=redis",
            "database.cluster=staging",
            "replication.mode=async",
            "replication.ack_point=receive",
            "failover.detection_timeout=1s",
            "fault.type=none"));
  }

  private LossmeterProcess startAgent(RedisDeployment deployment) throws IOException {
    return startAgent(deployment, 0);
  }

  private LossmeterProcess startAgent(RedisDeployment deployment, int port) throws IOException {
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
        "--listen=127.0.0.1:" + port,
        "--credentials=credentials",
        "--local-config=local.yaml");
  }
}
