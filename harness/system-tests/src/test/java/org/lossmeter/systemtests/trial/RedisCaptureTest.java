package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.systemtests.LossmeterProcess;
import redis.clients.jedis.Jedis;

@Tag("extended")
class RedisCaptureTest {
  @Test
  void trialRunsTheValuesThatWereSetAtRunTime(@TempDir Path directory) throws Exception {
    AdapterContractTest.assumeRunnable(List.of("database.type=redis"));
    try (RedisDeployment deployment = new RedisDeployment(directory)) {
      deployment.startServers();
      int sentinelPort = deployment.startSentinels().get(0);
      try (Jedis primary = deployment.connectToServer(0)) {
        primary.configSet("min-replicas-max-lag", "7");
        primary.aclSetUser("monitor", "on", ">monitor-secret", "+info");
      }
      for (int index = 1; index < 3; index++) {
        try (Jedis replica = deployment.connectToServer(index)) {
          replica.aclSetUser("monitor", "on", ">monitor-secret", "+info", "+config|get");
        }
      }
      Files.writeString(directory.resolve("password"), "monitor-secret");
      Files.writeString(directory.resolve("redis.conf"), "min-replicas-max-lag 3\nsave 77 77");
      Files.writeString(
          directory.resolve("local.yaml"),
          """
          clusters:
            production: {nodes: ["127.0.0.1:%d", "127.0.0.1:%d", "127.0.0.1:%d"], user: monitor, password_file: password}
          configurations: {production: {capture: capture.json, server: redis.conf}}
          """
              .formatted(deployment.getPort(0), deployment.getPort(1), deployment.getPort(2)));
      List<String> command =
          List.of(
              "capture",
              "production",
              "--type=redis",
              "--local-config=local.yaml",
              "--output=capture.json",
              "--failover-tool=127.0.0.1:" + sentinelPort);
      assertThat(new LossmeterProcess(directory, command).awaitExit(2).readStderr())
          .contains("+config|get");
      try (Jedis primary = deployment.connectToServer(0)) {
        primary.aclSetUser("monitor", "+config|get");
      }
      new LossmeterProcess(directory, command).awaitExit(0);
    }
    assertThat(directory.resolve("capture.json"))
        .content()
        .doesNotContain(RedisDeployment.PASSWORD, "monitor-secret", directory.toString());

    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "--local-config=" + directory.resolve("local.yaml"),
            "database.type=redis",
            "database.configuration=production",
            "failover.manager=sentinel-quorum",
            "fault.type=none")) {
      JsonNode recorded = trial.awaitResult(5).get("trial");

      JsonNode settings = recorded.at("/observations/servers/0/settings");
      assertThat(settings.get("min-replicas-max-lag").asText()).isEqualTo("7");
      assertThat(settings.get("save").asText()).doesNotContain("77").contains("3600");
      assertThat(recorded.at("/settings/failover/detection_timeout").asText()).isEqualTo("3s");
    }
  }
}
