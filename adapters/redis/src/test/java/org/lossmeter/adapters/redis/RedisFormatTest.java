package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapters.configuration.ServerFiles;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;

class RedisFormatTest {
  @TempDir Path directory;

  @Test
  void summaryDependsOnSettingsAndNotOnSecrets() throws IOException {
    String summary =
        readFiles("hz 20\nrequirepass one\nuser app on >one").get(0).formatSummary(List.of());

    assertThat(summary).endsWith(":requirepass user:");
    assertThat(
            readFiles("\uFEFF# comment\r\nHZ \"20\"\r\nrequirepass two\r\nuser app on >two\r\n")
                .get(0)
                .formatSummary(List.of()))
        .isEqualTo(summary);
    assertThat(
            readFiles("hz 21\nrequirepass one\nuser app on >one").get(0).formatSummary(List.of()))
        .isNotEqualTo(summary);
  }

  @Test
  void includedFilesAreFilteredAndNodeFilesApplyLast() throws IOException {
    Files.writeString(directory.resolve("included.conf"), "dir data\nSLAVEOF host 1\nhz 30");
    List<ServerFiles> files = readFiles("include included.conf");

    assertThat(files.get(0).getAppliedValues()).isEqualTo(Map.of("hz", "30"));
    assertThat(files.get(2).getAppliedValues()).isEqualTo(Map.of("hz", "99"));
  }

  @Test
  void syntaxErrorNamesTheLineWithoutItsText() {
    assertThatThrownBy(() -> readFiles("hz 1\nhunter2"))
        .hasMessageContaining("redis.conf, line 2")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void oneErrorNamesEveryRefusedSettingWithItsLine() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("trial.yaml"),
            "database.type: redis\ndatabase.settings:\n  dir: data\n  maxmemory-policy: allkeys-lru\n  port: 1");

    assertThatThrownBy(() -> SettingsLoader.load(file, List.of(), 2))
        .hasMessageContainingAll("line 3: database.settings.dir", "line 5: database.settings.port")
        .hasMessageNotContaining("maxmemory-policy");
  }

  private List<ServerFiles> readFiles(String text) throws IOException {
    Files.writeString(directory.resolve("redis.conf"), text);
    Files.writeString(directory.resolve("node.conf"), "hz 99");
    Path local =
        Files.writeString(
            directory.resolve("local.yaml"),
            "configurations: {team: {server: redis.conf, nodes: {database-3: {server: node.conf}}}}");
    return RedisFormat.INSTANCE.readAllFiles(
        SettingsLoader.load(null, List.of("database.type=redis", "database.configuration=team"), 2),
        LocalConfiguration.load(local));
  }
}
