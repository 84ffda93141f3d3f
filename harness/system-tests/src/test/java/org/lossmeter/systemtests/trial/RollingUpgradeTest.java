package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.settings.LocalConfiguration;

@Tag("extended")
class RollingUpgradeTest {
  @Test
  void everyNodeEndsWithTheNewVersion(@TempDir Path directory) throws IOException {
    String oldestServers = System.getenv("LOSSMETER_OLDEST_SERVERS");
    assumeThat(oldestServers).isNotNull();
    Path newServer =
        ServerPrograms.findProgram("redis", LocalConfiguration.load(null), "redis-server");
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            "binary_directories: {old: '%s/redis/bin', new: '%s'}"
                .formatted(oldestServers, newServer.getParent()));
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "database={type: redis, binaries: old, upgrade_binaries: new}",
            "replication.mode=semi-sync",
            "load.rate=200",
            "fault.type=rolling-upgrade",
            "--local-config=" + localFile)) {
      JsonNode observations = trial.awaitResult(0).at("/trial/observations");

      assertThat(observations.get("servers").findValuesAsText("version"))
          .hasSize(3)
          .allMatch(version -> version.contains("6.2."));
      String upgradeVersion = observations.at("/servers/0/settings/upgrade_version").asText();
      assertThat(upgradeVersion).matches("\\d+\\.\\d+\\.\\d+").doesNotStartWith("6.");
      assertThat(observations.get("final_servers").findValuesAsText("version"))
          .hasSize(3)
          .allMatch(version -> version.contains(upgradeVersion));
    }
  }
}
