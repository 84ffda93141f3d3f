package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapters.configuration.ServerFiles;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class PatroniFilesTest {
  private static final TrialSettings SETTINGS =
      SettingsLoader.load(
          null,
          List.of(
              "database.type=postgresql", "failover.manager=patroni", "database.configuration=own"),
          2);

  @TempDir Path directory;

  @Test
  void keepsFailoverSettingsAndOverridesAddressesCommandsAndAccounts() throws IOException {
    LocalConfiguration machine =
        writeFiles(
            """
            etcd3: {host: etcd.example}
            postgresql:
              pre_promote: fence-primary
              authentication: {superuser: {password: hunter2}}
              parameters: {work_mem: 8MB, archive_command: push-wal}
            bootstrap:
              dcs:
                failsafe_mode: true
                standby_cluster: {host: primary.example}
                postgresql: {use_slots: false, parameters: {work_mem: 4MB}}
            """);

    ServerFiles files = PostgresqlFormat.INSTANCE.readAllFiles(SETTINGS, machine).get(0);

    assertThat(files.getAppliedValues())
        .isEqualTo(
            Map.of(
                "work_mem",
                "8MB",
                "patroni/bootstrap/dcs/failsafe_mode",
                "true",
                "patroni/bootstrap/dcs/postgresql/use_slots",
                "false"));
    assertThat(files.formatSummary(List.of()))
        .contains("archive_command", "patroni/etcd3/*", "patroni/postgresql/pre_promote")
        .doesNotContain("hunter2");
  }

  @ParameterizedTest
  @CsvSource({
    "bootstrap: {dcs: {ttl: 60}}, failover.detection_timeout: 60s",
    "bootstrap: {dcs: {loop_wait: 20}}, failover.settle_time of at least 50s",
    "password: hunter2: x, line 1: expected YAML"
  })
  void refusesAFileWithoutQuotingIt(String content, String expectedMessage) throws IOException {
    LocalConfiguration machine = writeFiles(content);

    assertThatThrownBy(() -> new PatroniTool().checkMachine(SETTINGS, machine))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
  }

  private LocalConfiguration writeFiles(String content) throws IOException {
    Files.writeString(directory.resolve("patroni.yml"), content);
    return LocalConfiguration.load(
        Files.writeString(
            directory.resolve("local.yaml"),
            "configurations: {own: {failover_tool: [patroni.yml]}}"));
  }
}
