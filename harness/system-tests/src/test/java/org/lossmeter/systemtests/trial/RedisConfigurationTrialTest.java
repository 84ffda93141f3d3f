package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
class RedisConfigurationTrialTest {
  @TempDir Path directory;

  @Test
  void includedFileThatDisablesPersistenceLosesWritesInAClusterCrash() throws IOException {
    AdapterContractTest.assumeInstalled("redis");
    Files.writeString(
        Files.createDirectories(directory.resolve("redis.d/site")).resolve("10-fast.conf"),
        "appendonly no\n");
    Files.writeString(
        directory.resolve("redis.conf"),
        "appendonly yes\nappendfsync always\nrequirepass hunter2\nmasterauth hunter2\ninclude redis.d/*/*.conf\n");
    Files.writeString(
        directory.resolve("local.yaml"), "configurations: {team: {server: redis.conf}}");
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "--local-config=local.yaml",
            "database.type=redis",
            "replication.mode=semi-sync",
            "database.configuration=team",
            "load.rate=200",
            "fault.requires_failover=false",
            "fault.steps=[{name: fault, action: signal, signal: kill, targets: [primary, replicas]}, {action: restart, targets: [primary, replicas]}]")) {
      JsonNode result = trial.awaitResult(3);

      assertThat(result.at("/counts/lost").asLong()).isGreaterThan(500);
      assertThat(
              trial
                  .readJson("recording/trial.json")
                  .at("/observations/servers/0/replication/origin")
                  .asText())
          .isEqualTo("10-fast.conf, line 1: appendonly is no");
      trial.assertSecretAbsent("hunter2");
    }
  }

  @Test
  void builtinManagerPromotesOverSlowLinks() throws IOException {
    AdapterContractTest.assumeInstalled("valkey");
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "database.type=valkey",
            "replication.mode=semi-sync",
            "conditions.link_latency=200ms",
            "load.rate=100",
            "load.duration=12s",
            "fault.at=10s")) {
      JsonNode result = trial.awaitResult(0);

      assertThat(result.at("/rounds/0/new_primary").asText()).isIn("database-2", "database-3");
    }
  }
}
