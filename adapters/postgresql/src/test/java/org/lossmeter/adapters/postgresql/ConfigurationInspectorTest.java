package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.SettingsLoader;

/** In the files of these tests, a semicolon separates lines. */
@Tag("extended")
@Tag("postgresql")
class ConfigurationInspectorTest {
  @TempDir Path directory;

  @BeforeEach
  void requirePrograms() {
    LocalConfiguration machine = LocalConfiguration.load(null);
    assumeThatCode(() -> ServerProgram.findProgram(machine)).doesNotThrowAnyException();
    assumeThatCode(() -> ServerPrograms.findTool(PatroniTool.PATRONI, machine))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      a.conf | work_mem = 8MB | 0 fsync never | do not set synchronous_standby_names
      a.conf | synchronous_standby_names '*';Synchronous_Commit = no | 0 receive never | a.conf, line 2: synchronous_commit is 'no'
      a.conf | synchronous_standby_names = 'ANY 2 (a, b, c)' | 2 fsync never | a.conf, line 1
      a.conf | synchronous_standby_names = a;fsync = of | 1 receive never | a.conf, line 2: fsync
      a.yml | bootstrap: {dcs: {postgresql: {parameters: {max_connections: 200}}}} | 0 fsync never | do not set bootstrap.dcs.synchronous_mode
      a.yml | bootstrap: {dcs: {synchronous-mode: true}};synchronous_mode: true | 0 fsync never | do not set bootstrap.dcs.synchronous_mode
      a.yml | bootstrap: {dcs: {synchronous_mode: true}};tags: {nosync: "false"} | 0 fsync never | nosync
      a.yml | bootstrap: {dcs: {synchronous_mode: true, retry_timeout: 10s}} | 0 fsync never | a.yml, line 1: Patroni discards
      a.yml | scope: a;bootstrap: {dcs: {synchronous_mode: on, synchronous_node_count: 2}} | 2 fsync 70s | a.yml, line 2
      a.yml | bootstrap: {dcs: {synchronous_mode: on, synchronous_mode_strict: on}} | 1 fsync never | a.yml, line 1
      a.yml | bootstrap: {dcs: {synchronous_mode: on}};postgresql: {parameters: {synchronous_commit: off}} | 0 receive never | a.yml, line 2
      a.yml | postgresql: {parameters: {synchronous_standby_names: ANY 1 (*), synchronous_commit: locl}} | 1 fsync never | a.yml, line 1
      """)
  void observesWhatTheFileRuns(String file, String content, String expected, String expectedOrigin)
      throws IOException {
    ConfigurationInspection inspection = inspectFile(file, content);

    ReplicationSettings observed = inspection.replication();
    assertThat(
            "%d %s %s"
                .formatted(
                    observed.countAwaitedReplicas(4),
                    observed.ackPoint().getLabel(),
                    observed.formatFallbackTimeout()))
        .isEqualTo(expected);
    assertThat(inspection.origin()).contains(expectedOrigin);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      a.conf | fsync = on;synchronous_comit = hunter2 | a.conf, line 2: unrecognized configuration parameter
      a.conf | primary_conninfo = password hunter2 | a.conf, line 1: syntax error
      a.conf | include 'absent.conf' | a.conf, line 1: could not open
      a.conf | app.key = hunter2;work_mem = much | a.conf, line 2: invalid value
      a.conf | wal_level = minimal | allows no standby
      a.conf | synchronous_standby_names = 'ANY 2 (a)' | no commit would return
      a.yml | password: hunter2: x | line 1: expected YAML
      a.yml | bootstrap: {dcs: {loop_wait: 20, retry_timeout: 5}} | failover.settle_time of at least 50s
      a.yml | postgresql: {custom_conf: absent.conf} | cannot read custom_conf
      a.yml | citus: {group: 0, database: a} | Citus
      """)
  void refusesAFileWithoutQuotingSecrets(String file, String content, String expectedMessage) {
    assertThatThrownBy(() -> inspectFile(file, content))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage)
        .satisfies(error -> assertThat(error + " " + error.getCause()).doesNotContain("hunter2"));
  }

  @Test
  void replacesOnlyWhatReachesOutsideTheTrial() throws IOException {
    ConfigurationInspection inspection =
        inspectFile(
            "a.yml",
            """
            etcd3: {host: etcd.example}
            tags: {licence: hunter2}
            postgresql:
              pre_promote: fence-primary
              authentication: {superuser: {password: hunter2}}
              parameters: {work_mem: 8MB, archive_command: push-wal}
            bootstrap:
              dcs:
                ttl: 40
                failsafe_mode: "true"
                standby_cluster: {host: primary.example}
            """);

    assertThat(inspection.detectionTimeout()).isEqualTo(Duration.ofSeconds(40));
    assertThat(inspection.toString()).doesNotContain("hunter2", "example");
    assertThat(inspection.nodes().values())
        .hasSize(4)
        .allSatisfy(
            node -> {
              assertThat(node.lines())
                  .containsExactly(
                      "postgresql.parameters.work_mem: \"8MB\"",
                      "bootstrap.dcs.ttl: 40",
                      "bootstrap.dcs.failsafe_mode: \"true\"");
              assertThat(node.changes())
                  .contains(
                      SettingChange.createIsolation("patroni/postgresql/pre_promote"),
                      SettingChange.createRequired("restart_after_crash", "on", "off"));
            });
  }

  @Test
  void standbyThatWouldRunAsyncDecidesTheMode() throws IOException {
    Files.writeString(directory.resolve("primary.conf"), "synchronous_standby_names = '*'");

    ConfigurationInspection inspection =
        inspectConfiguration("nodes: {database-1: {server: primary.conf}}", "builtin");

    assertThat(inspection.replication().mode()).isEqualTo(ReplicationMode.ASYNC);
    assertThat(inspection.origin()).startsWith("on database-2");
  }

  @Test
  void alterSystemOverridesTheFile() throws IOException {
    Files.writeString(directory.resolve("postgresql.auto.conf"), "synchronous_standby_names = ''");

    assertThat(inspectFile("postgresql.conf", "synchronous_standby_names = '*'").origin())
        .isEqualTo("postgresql.auto.conf, line 1: synchronous_standby_names is ''");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      a.conf | synchronous_commit = off | synchronous_commit=on | synchronous_standby_names=ANY 1 (*)
      a.yml  | bootstrap: {dcs: {synchronous_mode: off}} | synchronous_mode=true | synchronous_mode_strict=on
      """)
  void databaseSettingsOverrideTheFile(String file, String content, String first, String second)
      throws IOException {
    ReplicationSettings observed =
        inspectFile(file, content, "database.settings." + first, "database.settings." + second)
            .replication();

    assertThat(observed.mode()).isEqualTo(ReplicationMode.SEMI_SYNC);
    assertThat(observed.fallbackTimeout()).isNull();
  }

  private ConfigurationInspection inspectFile(String file, String content, String... overrides)
      throws IOException {
    Files.writeString(directory.resolve(file), content.replace(';', '\n'));
    return file.endsWith(".yml")
        ? inspectConfiguration("failover_tool: " + file, "patroni", overrides)
        : inspectConfiguration("server: " + file, "builtin", overrides);
  }

  private ConfigurationInspection inspectConfiguration(
      String files, String manager, String... overrides) throws IOException {
    return new PostgresqlAdapter()
        .inspectConfiguration(
            SettingsLoader.load(
                null,
                Stream.concat(
                        Stream.of(overrides),
                        Stream.of(
                            "database.type=postgresql",
                            "database.nodes=4",
                            "database.configuration=own",
                            "failover.manager=" + manager))
                    .toList(),
                2),
            LocalConfiguration.load(
                Files.writeString(
                    directory.resolve("local.yaml"), "configurations: {own: {" + files + "}}")));
  }
}
