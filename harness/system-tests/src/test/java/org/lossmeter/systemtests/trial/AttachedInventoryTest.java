package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.control.Credentials;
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
        agent.waitUntil(() -> agent.readStdout().endsWith(".\n"));
        Files.writeString(
            directory.resolve("inventory.yaml"),
            agent.readStdout().replaceFirst(".* on (.*)\\.", "hosts: [\"$1\"]"));
        List<String> arguments =
            new ArrayList<>(
                List.of(
                    "--inventory=inventory.yaml",
                    "--credentials=credentials",
                    "database.type=redis",
                    "database.cluster=staging",
                    "replication.mode=async",
                    "replication.ack_point=receive",
                    "failover.detection_timeout=1s",
                    "fault.type=none"));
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

  private LossmeterProcess startAgent(RedisDeployment deployment) throws IOException {
    Credentials.generate(directory.resolve("credentials"));
    Files.writeString(directory.resolve("password"), RedisDeployment.PASSWORD);
    Files.writeString(
        directory.resolve("local.yaml"),
        """
        clusters:
          staging:
            nodes: ["127.0.0.1:%d", "127.0.0.1:%d", "127.0.0.1:%d"]
            password_file: password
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
