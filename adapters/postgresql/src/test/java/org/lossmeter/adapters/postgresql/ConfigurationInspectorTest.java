package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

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
      a.conf | include_if_exists 'absent.conf';recovery_target = '' | 0 fsync never | do not set synchronous_standby_names
      a.conf | synchronous_standby_names '*';Synchronous_Commit = no | 0 receive never | a.conf, line 2: synchronous_commit is 'no'
      a.conf | synchronous_standby_names = 'ANY 2 (a, b, c)' | 2 fsync never | a.conf, line 1
      a.conf | synchronous_standby_names = password_db;cluster_name = password_db | 1 fsync never | a.conf, line 1
      a.conf | synchronous_standby_names = 'ANY 2 (a)';primary_conninfo = 'application_name=a' | 2 fsync never | a.conf, line 1
      a.conf | synchronous_standby_names = a;fsync = of | 1 receive never | a.conf, line 2: fsync
      a.yml | bootstrap: {dcs: {postgresql: {parameters: {max_connections: 200}}}} | 0 fsync never | do not set bootstrap.dcs.synchronous_mode
      a.yml | bootstrap: {dcs: {synchronous-mode: true}};synchronous_mode: true | 0 fsync never | do not set bootstrap.dcs.synchronous_mode
      a.yml | bootstrap: {dcs: {synchronous_mode: true}};tags: {nosync: "false"} | 0 fsync never | nosync
      a.yml | bootstrap: {dcs: {synchronous_mode: true, retry_timeout: 10s}} | 0 fsync never | a.yml, line 1: Patroni discards
      a.yml | scope: a;bootstrap: {dcs: {synchronous_mode: on, synchronous_node_count: 2}} | 2 fsync 70s | a.yml, line 2
      a.yml | bootstrap: {dcs: {synchronous_mode: on, synchronous_mode_strict: on}} | 1 fsync never | a.yml, line 1
      a.yml | bootstrap: {dcs: {synchronous_mode: on}};postgresql: {parameters: {synchronous_commit: off}} | 0 receive never | a.yml, line 2
      a.yml | bootstrap: {dcs: {synchronous_mode: on}};postgresql: {parameters: {synchronous_standby_names: unused}} | 1 fsync 70s | a.yml, line 1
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
      a.conf | include 'https://app:hunter2@example.invalid/b.conf' | a.conf, line 1: could not open
      a.conf | include_if_exists 'https://app:hunter2@example.invalid/b.conf' | does not exist
      a.conf | app.key = hunter2;work_mem = much | a.conf, line 2: invalid value
      a.conf | include_if_exists 'absent/b.conf' | absent/ does not exist
      a.conf | fsync = on;recovery_target_name = hunter2 | a.conf, line 2: recovery_target_name stops
      a.yml | tags: {replicatefrom: pg-b};bootstrap: {dcs: {synchronous_mode: on}} | cascading replication is not supported
      a.yml | tags: {replicatefrom: pg-b};name: pg-b | cascading replication is not supported
      a.yml | tags: {nostream: true} | nostream is not supported
      a.yml | bootstrap: {dcs: {pause: true}} | pause is not supported
      a.conf | wal_level = minimal | allows no standby
      a.conf | synchronous_standby_names = 'ANY 4 (*)' | no commit would return
      a.conf | synchronous_standby_names = 'ANY 2 (a)' | no commit would return
      a.conf | synchronous_standby_names = 'barman, *' | barman looks like a log receiver
      a.conf | synchronous_standby_names = 'a, b, c, d, e' | too few for a, b, c, d, e
      a.conf | shared_preload_libraries = 'hunter2,citus' | line 1: shared_preload_libraries has citus
      a.yml | postgresql: {parameters: {shared_preload_libraries: citus}} | shared_preload_libraries has citus
      a.conf | default_table_access_method = '/hunter2' | default_table_access_method may set
      a.yml | postgresql: {parameters_primary: {synchronous_commit: hunter2}} | postgresql.parameters_primary is not a known key
      a.yml | bootstrap: {dcs: {vault: hunter2}} | bootstrap.dcs.vault is not a known key
      a.yml | password: hunter2: x | line 1: expected YAML
      a.yml | bootstrap: {dcs: {loop_wait: 20, retry_timeout: 5}} | failover.settle_time of at least 50s
      a.yml | postgresql: {custom_conf: absent.conf} | cannot read custom_conf
      a.conf | synchronous_standby_names = '*';archive_command = 'barman-wal-archive hunter2' | matches the receiver barman
      a.yml | bootstrap: {dcs: {slots: {cdc: {type: logical, plugin: pgoutput}}}};postgresql: {parameters: {synchronous_standby_names: '*'}} | matches the receiver cdc
      a.yml | scope: a;postgresql: {pg_hba: [host all all all ldap ldapbindpasswd=hunter2]} | a.yml, line 2: no host rule
      a.yml | citus: {group: 0, database: a} | Citus
      """)
  void refusesAFileWithoutQuotingSecrets(String file, String content, String expectedMessage) {
    assertThatThrownBy(() -> inspectFile(file, content))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage)
        .satisfies(error -> assertThat(error + " " + error.getCause()).doesNotContain("hunter2"));
  }

  /** {@code Adapters} refuses such an input unless the replication is async. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          a.conf | synchronous_standby_names = '*';data_directory = '/dev/shm/hunter2' | line 2: data_directory is on a tmpfs
          a.yml | bootstrap: {dcs: {synchronous_mode: on}};postgresql: {data_dir: /run/hunter2} | line 2: data_dir is on a tmpfs
          """)
  void namesATmpfsWithoutQuotingItsPath(String file, String content, String expectedMessage)
      throws IOException {
    ConfigurationInspection inspection = inspectFile(file, content);

    assertThat(inspection.replication().mode()).isNotEqualTo(ReplicationMode.ASYNC);
    assertThat(inspection.missingInputs())
        .filteredOn(input -> input.setting().equals(MissingInput.TMPFS))
        .singleElement()
        .asString()
        .contains(expectedMessage)
        .doesNotContain("hunter2");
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
              parameters: {work_mem: 8MB, archive_command: push-wal, signing_key: hunter2, max_connections: 7}
            bootstrap:
              dcs:
                ttl: 40
                failsafe_mode: "true"
                standby_cluster: {host: primary.example}
            """,
            "failover.detection_timeout=40s");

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "primary_slot_name = a | 1024MB",
        "primary_slot_name = a;max_slot_wal_keep_size = 64MB | 64MB",
        "restore_command = fetch;archive_mode = on | 1024MB",
        "restore_command = fetch;max_wal_senders = 3 | ''"
      })
  void standbysGetNoMoreWalOrSendersThanTheUsers(String content, String expected)
      throws IOException {
    assertThat(inspectFile("a.conf", content).nodes().values())
        .hasSize(4)
        .allSatisfy(
            node ->
                assertThat(
                        node.changes().stream()
                            .filter(
                                change -> change.name().matches("wal_keep_size|max_wal_senders"))
                            .map(SettingChange::trialValue)
                            .collect(Collectors.joining()))
                    .isEqualTo(expected));
  }

  @ParameterizedTest
  @ValueSource(strings = {"host=a.invalid port=5433", "postgresql://user:hunter2@b.invalid/db"})
  void refusesCascadingReplication(String connection) throws IOException {
    String files = "server: a.conf, nodes: {database-3: {server: b.conf}}";
    Files.writeString(directory.resolve("a.conf"), "primary_conninfo = 'host=a.invalid'");
    Files.writeString(
        directory.resolve("b.conf"), "primary_conninfo = 'postgres://a.invalid:5432'");
    assertThat(inspectConfiguration(files, "builtin").nodes()).hasSize(4);

    Files.writeString(directory.resolve("b.conf"), "primary_conninfo = '" + connection + "'");

    assertThatThrownBy(() -> inspectConfiguration(files, "builtin"))
        .hasMessageContaining("cascading replication");
  }

  @Test
  void checksTheAccessRulesBesideTheServerFile() throws IOException {
    Files.writeString(directory.resolve("pg_hba.conf"), "host replication \\\n a all md5");

    assertThat(inspectFile("postgresql.conf", "primary_conninfo = 'user=a'").nodes()).hasSize(4);
    assertThatThrownBy(() -> inspectFile("postgresql.conf", "primary_conninfo = 'user=b'"))
        .hasMessageContaining("pg_hba.conf: no host rule");
  }

  @Test
  void refusesAStandbyWithFewerConnections() throws IOException {
    Files.writeString(directory.resolve("small.conf"), "max_connections = 50");

    assertThatThrownBy(
            () -> inspectConfiguration("nodes: {database-3: {server: small.conf}}", "builtin"))
        .hasMessageContaining("max_connections, but database-3 has only 50");
  }

  @Test
  void readsTheFilesOfADataDirectoryOnThisMachine() throws IOException {
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    Files.writeString(dataDirectory.resolve("postgresql.base.conf"), "fsync = off");
    String patroniFile =
        "bootstrap: {dcs: {synchronous_mode: on}};postgresql: {data_dir: " + dataDirectory + "}";
    assertThat(inspectFile("a.yml", patroniFile).origin())
        .startsWith("postgresql.base.conf, line 1");

    Files.writeString(dataDirectory.resolve("postgresql.auto.conf"), "synchronous_commit = off");

    assertThat(inspectFile("a.yml", patroniFile).origin())
        .startsWith("postgresql.auto.conf, line 1");
    assertThat(inspectFile("postgresql.conf", "data_directory = '" + dataDirectory + "'").origin())
        .startsWith("postgresql.auto.conf, line 1");
  }

  @Test
  void alterSystemOverridesALaterFile() throws IOException {
    Files.writeString(directory.resolve("postgresql.conf"), "synchronous_standby_names = '*'");
    Files.writeString(directory.resolve("postgresql.auto.conf"), "synchronous_commit = local");
    Files.writeString(directory.resolve("later.conf"), "synchronous_commit = on");

    assertThat(inspectConfiguration("server: [postgresql.conf, later.conf]", "builtin").origin())
        .startsWith("postgresql.auto.conf, line 1");
  }

  @Test
  void alterSystemOverridesPatroniExceptItsCommandLine() throws IOException {
    String files = "server: postgresql.auto.conf, failover_tool: a.yml";
    Files.writeString(
        directory.resolve("postgresql.auto.conf"),
        "synchronous_commit = local\nmax_worker_processes = 9");
    Files.writeString(
        directory.resolve("a.yml"),
        "bootstrap: {dcs: {synchronous_mode: on, postgresql: {parameters: {synchronous_commit: 'on', max_worker_processes: 7}}}}");

    ConfigurationInspection inspection = inspectConfiguration(files, "patroni");

    assertThat(inspection.replication().mode()).isEqualTo(ReplicationMode.ASYNC);
    assertThat(inspection.nodes().get("database-1").lines())
        .containsExactly(
            "synchronous_commit = 'local'",
            "bootstrap.dcs.synchronous_mode: true",
            "bootstrap.dcs.postgresql.parameters.max_worker_processes: 7");
    Files.writeString(directory.resolve("postgresql.auto.conf"), "synchronous_standby_names = ''");
    assertThatThrownBy(() -> inspectConfiguration(files, "patroni"))
        .hasMessageContaining("overrides Patroni's synchronous_mode");
  }

  @Test
  void sharedPatroniNameStandsForOneStandby() throws IOException {
    assertThat(
            inspectFile("a.yml", "name: a;postgresql: {parameters: {synchronous_standby_names: a}}")
                .nodes()
                .get("database-1")
                .changes())
        .contains(
            SettingChange.createRequired(
                "synchronous_standby_names", "a", "FIRST 1 (\"database-2\")"));
  }

  @Test
  void zeroPriorityIsNeverIgnored() {
    // A Patroni that knows the tag reads it as nofailover, which the first leader cannot have.
    assertThatThrownBy(() -> inspectFile("a.yml", "tags: {failover_priority: 0}"))
        .hasMessageMatching(
            "(?s).*a.yml, line 1: .*(ignore failover_priority: 0|tag nofailover).*");
  }

  @Test
  void zeroSyncPriorityIsNeverIgnored() throws IOException {
    String content = "bootstrap: {dcs: {synchronous_mode: true}};tags: {sync_priority: 0}";
    String description;
    try {
      description = inspectFile("a.yml", content).origin();
    } catch (UsageException e) {
      description = e.getMessage();
    }

    // A Patroni that knows the tag reads it as nosync. An older one is refused.
    assertThat(description).contains("nosync");
  }

  @Test
  void quorumModeDependsOnThePatroniVersion() throws IOException {
    String content = "bootstrap: {dcs: {synchronous_mode: quorum}}";
    Path program = ServerPrograms.findTool(PatroniTool.PATRONI, LocalConfiguration.load(null));

    if (ServerPrograms.runProgram(List.of(program.toString(), "--version"))
        .contains("patroni 3.")) {
      assertThatThrownBy(() -> inspectFile("a.yml", content))
          .hasMessageContaining("needs Patroni 4");
    } else {
      assertThat(inspectFile("a.yml", content).replication().mode())
          .isEqualTo(ReplicationMode.SEMI_SYNC);
    }
  }

  @ParameterizedTest
  @CsvSource({"work_mem, sort_mem", "sort_mem, work_mem"})
  void overrideReplacesAnAliasInTheFile(String fileName, String overrideName) throws IOException {
    assertThat(
            inspectFile("a.conf", fileName + " = 7MB", "database.settings." + overrideName + "=9MB")
                .nodes()
                .get("database-1")
                .lines())
        .containsExactly("work_mem = '9MB'");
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

  @Test
  void takesTheDetectionTimeoutFromTtl() throws IOException {
    assertThat(inspectFile("a.yml", "bootstrap: {dcs: {ttl: 40}}").detectionTimeout())
        .isEqualTo(Duration.ofSeconds(40));
  }

  @Test
  void comparesTheDeadlineWithTheTtlOfTheFile() throws IOException {
    String content = "bootstrap: {dcs: {ttl: %d, loop_wait: 2, retry_timeout: 2}}";
    Files.writeString(directory.resolve("a.yml"), content.formatted(6));
    LocalConfiguration machine =
        LocalConfiguration.load(
            Files.writeString(
                directory.resolve("local.yaml"), "configurations: {own: {failover_tool: a.yml}}"));
    Supplier<TrialSettings> loader =
        () ->
            SettingsLoader.load(
                null,
                List.of(
                    "database.type=postgresql",
                    "database.configuration=own",
                    "failover.manager=patroni",
                    "failover.deadline=20s"),
                2,
                stated ->
                    Failable.get(
                            () -> new PostgresqlAdapter().inspectConfiguration(stated, machine))
                        .toResolution());
    assertThat(loader.get().failover().detectionTimeout()).isEqualTo(Duration.ofSeconds(6));

    Files.writeString(directory.resolve("a.yml"), content.formatted(20));

    assertThatThrownBy(loader::get)
        .hasMessageContaining("failover.detection_timeout, which is 20s");
  }

  @Test
  void acceptsAStandbyListThatAlsoNamesThePrimary() throws IOException {
    Files.writeString(
        directory.resolve("a.conf"), "synchronous_standby_names = 'ANY 1 (pg1, pg2, pg3, pg4)'");
    List<String> nodes = new ArrayList<>();
    for (int number = 2; number <= 4; number++) {
      Files.writeString(
          directory.resolve(number + ".conf"),
          "primary_conninfo = 'application_name=pg" + number + "'");
      nodes.add("database-%d: {server: %d.conf}".formatted(number, number));
    }

    ConfigurationInspection inspection =
        inspectConfiguration(
            "server: a.conf, nodes: {" + String.join(", ", nodes) + "}", "builtin");

    assertThat(inspection.replication().countAwaitedReplicas(4)).isEqualTo(1);
  }

  /** Here "archive" is a pg_receivewal, but a standby of that name would have the same file. */
  @Test
  void logReceiverWithAnArbitraryNameIsNoStandby() throws IOException {
    Files.writeString(directory.resolve("a.conf"), "synchronous_standby_names = archive");
    String files = "server: a.conf, persisted_settings: none";

    assertThat(listMissingInputs(files)).containsExactly("standby_names");
    assertThat(listMissingInputs(files + ", standby_names: [pg2]"))
        .containsExactly("standby_names");
    assertThat(listMissingInputs(files + ", standby_names: [archive]")).isEmpty();

    Files.writeString(directory.resolve("a.conf"), "synchronous_standby_names = '*'");
    assertThat(listMissingInputs(files)).containsExactly("standby_names");
    assertThat(listMissingInputs(files + ", standby_names: [pg2, pg3]")).isEmpty();
  }

  @Test
  void serverFilesWithoutThoseOfPatroniLeaveItsModeOpen() throws IOException {
    Files.writeString(directory.resolve("a.conf"), "work_mem = 8MB");

    assertThat(
            inspectConfiguration("server: a.conf, persisted_settings: none", "patroni")
                .missingInputs())
        .map(MissingInput::setting)
        .containsExactly("failover_tool");
  }

  private List<String> listMissingInputs(String files) throws IOException {
    return inspectConfiguration(files, "builtin").missingInputs().stream()
        .map(MissingInput::setting)
        .toList();
  }

  @Test
  void everyNodeRunsTheDynamicSectionOfTheFirst() throws IOException {
    String files = "failover_tool: a.yml, nodes: {database-2: {failover_tool: b.yml}}";
    Files.writeString(
        directory.resolve("a.yml"), "bootstrap: {dcs: {synchronous_mode: 'on', retry_timeout: 9}}");
    Files.writeString(
        directory.resolve("b.yml"),
        "bootstrap: {dcs: {synchronous_mode: true, synchronous_mode_strict: false, synchronous_node_count: 1, retry_timeout: 8, postgresql: {parameters: {work_mem: 8MB, fsync: on}}}}");
    assertThat(inspectConfiguration(files, "patroni").nodes().get("database-2").lines())
        .containsExactly(
            "bootstrap.dcs.synchronous_mode: \"on\"", "bootstrap.dcs.retry_timeout: 9");

    Files.writeString(directory.resolve("b.yml"), "bootstrap: {dcs: {synchronous_mode: false}}");

    assertThatThrownBy(() -> inspectConfiguration(files, "patroni"))
        .hasMessageContaining("b.yml, line 1: synchronous_mode differs from");
  }

  @Test
  void listsOnlyThePatroniKeyThatHasPrecedence() throws IOException {
    String content =
        "bootstrap: {dcs: {postgresql: {use_slots: true, use_pg_rewind: true}}};postgresql: {use_slots: false, use_pg_rewind: false}";

    assertThat(inspectFile("a.yml", content).nodes().get("database-1").lines())
        .containsExactly(
            "bootstrap.dcs.postgresql.use_slots: true", "postgresql.use_pg_rewind: false");
  }

  /** As a base file's, the name would remain when Patroni falls back to async replication. */
  @Test
  void keepsTheStandbyNamesOfABaseFileButNotThoseThatPatroniWrote() throws IOException {
    String files = "server: postgresql.conf, failover_tool: a.yml";
    String names = "synchronous_standby_names = '*'";
    Files.writeString(directory.resolve("a.yml"), "bootstrap: {dcs: {synchronous_mode: true}}");
    Files.writeString(
        directory.resolve("postgresql.conf"),
        "# Do not edit this file manually!\n# It will be overwritten by Patroni!\ninclude 'postgresql.base.conf'\n\n"
            + names);
    Files.writeString(directory.resolve("postgresql.base.conf"), "");
    assertThat(inspectConfiguration(files, "patroni").nodes().get("database-1").lines())
        .doesNotContain(names);

    Files.writeString(directory.resolve("postgresql.base.conf"), names);

    assertThat(inspectConfiguration(files, "patroni").nodes().get("database-1").lines())
        .contains(names);
  }

  /** Patroni's example postgres2.yml has such a tag. */
  @Test
  void acceptsAnUpstreamTagThatNamesNoMember() throws IOException {
    List<String> nodes = new ArrayList<>();
    for (int number = 1; number <= 4; number++) {
      Files.writeString(directory.resolve(number + ".yml"), "name: postgresql" + number);
      nodes.add("database-%d: {failover_tool: %d.yml}".formatted(number, number));
    }
    String files = "nodes: {" + String.join(", ", nodes) + "}";
    String content = "name: postgresql4\ntags: {replicatefrom: %s}";
    Files.writeString(directory.resolve("4.yml"), content.formatted("postgres2"));
    assertThat(inspectConfiguration(files, "patroni").nodes()).hasSize(4);

    Files.writeString(directory.resolve("4.yml"), content.formatted("postgresql2"));

    assertThatThrownBy(() -> inspectConfiguration(files, "patroni"))
        .hasMessageContaining("cascading replication");
  }

  /** A cycle of links denies even root, as a data directory with mode 0700 denies other users. */
  @ParameterizedTest
  @ValueSource(strings = {"pgsql", "pgsql/data/postgresql.auto.conf"})
  void recordsAnUnreadableFileOfTheDataDirectory(String deniedPath) throws IOException {
    Path dataDirectory = directory.resolve("pgsql/data");
    Path file = directory.resolve(deniedPath);
    Files.createDirectories(file.getParent());
    Files.createSymbolicLink(file, file);

    assertThat(inspectFile("a.conf", "data_directory = '" + dataDirectory + "'").listUnreadFiles())
        .containsExactly("postgresql.auto.conf");

    Files.writeString(directory.resolve("postgresql.auto.conf"), "");
    assertThat(
            inspectConfiguration("server: [a.conf, postgresql.auto.conf]", "builtin")
                .listUnreadFiles())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.conf", "postgresql.conf"})
  void unlistedAlterSystemFileDoesNotHideADifferenceBetweenNodes(String sharedFile)
      throws IOException {
    String files = "server: [%s], nodes: {database-2: {server: b.conf}}";
    Files.writeString(
        directory.resolve(sharedFile),
        "synchronous_standby_names = '*'\ndata_directory = '" + directory + "'");
    Files.writeString(directory.resolve("postgresql.auto.conf"), "synchronous_commit = on");
    Files.writeString(directory.resolve("b.conf"), "synchronous_commit = local");

    assertThatThrownBy(() -> inspectConfiguration(files.formatted(sharedFile), "builtin"))
        .hasMessageContaining("postgresql.auto.conf, line 1: synchronous_commit");
    assertThat(
            inspectConfiguration(files.formatted(sharedFile + ", postgresql.auto.conf"), "builtin")
                .replication()
                .mode())
        .isEqualTo(ReplicationMode.SEMI_SYNC);
  }

  @Test
  void unlistedAlterSystemFileDoesNotMakeOtherNodesSynchronous() throws IOException {
    String files = "nodes: {database-1: {server: a.conf}, database-2: {server: b.conf}}";
    Files.writeString(directory.resolve("a.conf"), "data_directory = '" + directory + "'");
    Files.copy(directory.resolve("a.conf"), directory.resolve("b.conf"));
    Files.writeString(directory.resolve("postgresql.auto.conf"), "work_mem = 8MB\nfsync = on");
    assertThat(inspectConfiguration(files, "builtin").nodes()).hasSize(4);

    Files.writeString(directory.resolve("postgresql.auto.conf"), "synchronous_standby_names = '*'");

    assertThatThrownBy(() -> inspectConfiguration(files, "builtin"))
        .hasMessageContaining("postgresql.auto.conf, line 1: synchronous_standby_names");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      builtin | server: a.conf, nodes: {database-2: {server: b.conf}}
      patroni | failover_tool: a.yml, nodes: {database-2: {server: b.conf}}
      patroni | failover_tool: a.yml, nodes: {database-2: {failover_tool: b.yml}}
      """)
  void commonFileDoesNotHideSeparateNodes(String manager, String files) throws IOException {
    String dataDirectory = "postgresql: {data_dir: " + directory + "}";
    Files.writeString(directory.resolve("a.conf"), "data_directory = '" + directory + "'");
    Files.writeString(directory.resolve("b.conf"), "work_mem = 8MB");
    Files.writeString(directory.resolve("a.yml"), dataDirectory);
    Files.writeString(directory.resolve("b.yml"), dataDirectory + "\ntags: {clonefrom: true}");
    Files.writeString(directory.resolve("postgresql.auto.conf"), "jit = off\nfsync = on");
    assertThat(inspectConfiguration(files, manager).nodes()).hasSize(4);

    Files.writeString(directory.resolve("postgresql.auto.conf"), "synchronous_standby_names = '*'");

    assertThatThrownBy(() -> inspectConfiguration(files, manager))
        .hasMessageContaining("postgresql.auto.conf, line 1: synchronous_standby_names may differ");
  }

  @Test
  void commonConfigurationFileImpliesItsSibling() throws IOException {
    String files = "server: postgresql.conf, nodes: {database-2: {server: b.conf}}";
    Files.writeString(directory.resolve("postgresql.conf"), "");
    Files.writeString(directory.resolve("b.conf"), "work_mem = 8MB");
    Files.writeString(directory.resolve("postgresql.auto.conf"), "synchronous_standby_names = '*'");

    assertThat(inspectConfiguration(files, "builtin").replication().mode())
        .isEqualTo(ReplicationMode.SEMI_SYNC);
  }

  @ParameterizedTest
  @CsvSource({"b/postgresql.conf, false", "b/standby.conf, true"})
  void siblingOfOneServerDoesNotMakeOtherNodesSynchronous(String nodeFile, boolean isDataDirectory)
      throws IOException {
    String nodes = ", nodes: {database-2: {server: " + nodeFile + "}}";
    Files.createDirectory(directory.resolve("b"));
    Files.writeString(directory.resolve(nodeFile), "work_mem = 8MB");
    Files.writeString(directory.resolve("postgresql.conf"), "");
    Files.writeString(directory.resolve("postgresql.auto.conf"), "synchronous_standby_names = '*'");
    if (isDataDirectory) {
      Files.writeString(directory.resolve("PG_VERSION"), "18");
    }

    assertThatThrownBy(() -> inspectConfiguration("server: postgresql.conf" + nodes, "builtin"))
        .hasMessageContaining("postgresql.auto.conf, line 1: synchronous_standby_names may differ");
    assertThat(
            inspectConfiguration(
                    "server: [postgresql.conf, postgresql.auto.conf]" + nodes, "builtin")
                .replication()
                .mode())
        .isEqualTo(ReplicationMode.SEMI_SYNC);
  }

  @Test
  void movedDataDirectoryReplacesTheFormerOne() throws IOException {
    writeMovedDataDirectory(true, "work_mem = '8MB'", "synchronous_commit = 'local'");

    ConfigurationInspection inspection = inspectConfiguration("server: postgresql.conf", "builtin");

    assertThat(inspection.origin()).startsWith("postgresql.auto.conf, line 1");
    assertThat(inspection.nodes().get("database-1").lines())
        .noneMatch(line -> line.contains("work_mem"));
  }

  @Test
  void copiedSiblingReplacesTheFileOfAnUnrelatedLocalServer() throws IOException {
    writeMovedDataDirectory(false, "synchronous_commit = 'local'", "work_mem = '8MB'");

    assertThat(inspectConfiguration("server: postgresql.conf", "builtin").origin())
        .startsWith("postgresql.auto.conf, line 1: synchronous_commit");
  }

  @ParameterizedTest
  @CsvSource({
    "true, synchronous_commit = off, '', new/postgresql.auto.conf",
    "false, '', synchronous_commit = off, postgresql.auto.conf"
  })
  void skippedAlterSystemFileMustNotSetDurability(
      boolean isFormerDataDirectory, String sibling, String moved, String listedFile)
      throws IOException {
    writeMovedDataDirectory(isFormerDataDirectory, sibling, moved);

    assertThatThrownBy(() -> inspectConfiguration("server: postgresql.conf", "builtin"))
        .hasMessageContainingAll("new/postgresql.auto.conf", "synchronous_commit");
    assertThat(
            inspectConfiguration("server: [postgresql.conf, " + listedFile + "]", "builtin")
                .replication()
                .mode())
        .isEqualTo(ReplicationMode.SEMI_SYNC);
  }

  private void writeMovedDataDirectory(boolean isFormerDataDirectory, String sibling, String moved)
      throws IOException {
    Path dataDirectory = Files.createDirectory(directory.resolve("new"));
    Files.writeString(dataDirectory.resolve("PG_VERSION"), "18");
    Files.writeString(dataDirectory.resolve("postgresql.auto.conf"), moved);
    Files.writeString(directory.resolve("postgresql.auto.conf"), sibling);
    Files.writeString(
        directory.resolve("postgresql.conf"),
        "synchronous_standby_names = '*'\ndata_directory = '" + dataDirectory + "'");
    if (isFormerDataDirectory) {
      Files.writeString(directory.resolve("PG_VERSION"), "18");
    }
  }

  @Test
  void unlistedBaseFileDoesNotMakeOtherNodesSynchronous() throws IOException {
    String files = "failover_tool: a.yml, nodes: {database-2: {failover_tool: b.yml}}";
    for (String name : List.of("a", "b")) {
      Files.writeString(
          directory.resolve(name + ".yml"),
          "name: %s\npostgresql: {data_dir: %s, parameters: {synchronous_commit: 'on'}}"
              .formatted(name, directory));
    }
    Path baseFile = directory.resolve("postgresql.base.conf");
    Files.writeString(baseFile, "work_mem = 8MB\nfsync = on\nsynchronous_commit = off");
    assertThat(inspectConfiguration(files, "patroni").nodes()).hasSize(4);

    Files.writeString(baseFile, "synchronous_standby_names = '*'");

    assertThatThrownBy(() -> inspectConfiguration(files, "patroni"))
        .hasMessageContaining("postgresql.base.conf, line 1: synchronous_standby_names may differ");
    assertThat(
            inspectConfiguration("server: postgresql.base.conf, " + files, "patroni")
                .replication()
                .mode())
        .isEqualTo(ReplicationMode.SEMI_SYNC);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      postgresql.auto.conf | a.yml | bootstrap: {dcs: {synchronous_mode: on}};postgresql: {data_dir: data}
      postgresql.base.conf | a.yml | bootstrap: {dcs: {synchronous_mode: on}};postgresql: {data_dir: data}
      postgresql.auto.conf | a.conf | synchronous_standby_names = '*';data_directory = data
      """)
  void resolvesARelativeDataDirectoryAgainstTheListedFile(
      String unlistedFile, String file, String content) throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("data")).resolve(unlistedFile),
        "synchronous_commit = off");

    assertThat(inspectFile(file, content).origin()).startsWith(unlistedFile + ", line 1");
  }

  @Test
  void dataDirectoryRelativeToAnotherWorkingDirectoryIsAMissingInput() throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("home/data")).resolve("postgresql.auto.conf"),
        "synchronous_commit = off");

    ConfigurationInspection inspection =
        inspectFile(
            "a.yml", "bootstrap: {dcs: {synchronous_mode: on}};postgresql: {data_dir: data}");

    assertThat(inspection.missingInputs())
        .map(MissingInput::setting)
        .containsExactly("persisted_settings");

    ConfigurationInspection stated =
        inspectConfiguration(
            "failover_tool: a.yml, persisted_settings: home/data/postgresql.auto.conf", "patroni");
    assertThat(stated.missingInputs()).isEmpty();
    assertThat(stated.replication().mode()).isEqualTo(ReplicationMode.ASYNC);
  }

  @Test
  void alterSystemFileOfANodeReplacesTheUnlistedSharedOne() throws IOException {
    Files.writeString(directory.resolve("postgresql.conf"), "");
    Files.writeString(directory.resolve("postgresql.auto.conf"), "synchronous_standby_names = '*'");
    Files.createFile(Files.createDirectory(directory.resolve("b")).resolve("postgresql.auto.conf"));

    ConfigurationInspection inspection =
        inspectConfiguration(
            "server: postgresql.conf, nodes: {database-2: {server: b/postgresql.auto.conf}}",
            "builtin");

    assertThat(inspection.replication().mode()).isEqualTo(ReplicationMode.ASYNC);
    assertThat(inspection.origin()).startsWith("on database-2");
  }

  @Test
  void unlistedAlterSystemFileDoesNotGiveEveryNodeOneName() throws IOException {
    Files.writeString(directory.resolve("postgresql.conf"), "synchronous_standby_names = c");
    Files.writeString(directory.resolve("postgresql.auto.conf"), "cluster_name = c");
    Files.writeString(directory.resolve("c.conf"), "cluster_name = c");

    assertThat(
            inspectConfiguration(
                    "server: postgresql.conf, nodes: {database-3: {server: c.conf}}", "builtin")
                .nodes()
                .get("database-1")
                .changes())
        .contains(
            SettingChange.createRequired(
                "synchronous_standby_names", "c", "FIRST 1 (\"database-3\")"));
  }

  @Test
  void acceptsAnUpstreamTagInASharedFileUnlessACascadeCanWeakenCommits() throws IOException {
    String content = "name: postgresql2;tags: {replicatefrom: postgres1};bootstrap: {dcs: {%s}}";
    String strictMode = "synchronous_mode: on, synchronous_mode_strict: on";
    for (String mode : List.of("ttl: 30", strictMode)) {
      assertThat(inspectFile("a.yml", content.formatted(mode)).nodes()).hasSize(4);
    }
    for (String mode :
        List.of("synchronous_mode: on", strictMode + ", synchronous_node_count: 2")) {
      assertThatThrownBy(() -> inspectFile("a.yml", content.formatted(mode)))
          .hasMessageContaining("cascading replication");
    }
  }

  /** A slot's state file has the OID of its database at offset 80, or 0 if it is physical. */
  @ParameterizedTest
  @CsvSource({
    "orders, 5, orders, true",
    "orders, 5, *, true",
    "barman, 0, *, true",
    "db2, 0, *, false",
    "orders, 5, db2, false"
  })
  void findsReceiversAmongTheSlotsOfTheDataDirectory(
      String slot, byte databaseId, String standbyName, boolean refused) throws IOException {
    byte[] state = new byte[200];
    state[80] = databaseId;
    Files.write(
        Files.createDirectories(directory.resolve("pg_replslot/" + slot)).resolve("state"), state);
    String names = "synchronous_standby_names = '" + standbyName + "'";

    for (ThrowingCallable inspection :
        List.<ThrowingCallable>of(
            () -> inspectFile("postgresql.conf", names),
            () -> inspectFile("a.conf", names + ";data_directory = '" + directory + "'"))) {
      if (refused) {
        assertThatThrownBy(inspection).hasMessageContainingAll("receiver", slot);
      } else {
        assertThatCode(inspection).doesNotThrowAnyException();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "postgresql: {cluster_name: hunter2, unix_socket_directories: /hunter2}",
        "log_level: INFO;postgresql: {wal_level: replica}",
        "bootstrap: {postgresql: {parameters: {synchronous_commit: local, archive_command: hunter2}}}"
      })
  void acceptsMisplacedPatroniKeysWithoutListingThem(String content) throws IOException {
    ConfigurationObservation node = inspectFile("a.yml", content).nodes().get("database-1");

    assertThat(node.lines()).isEmpty();
    assertThat(node.toString()).doesNotContain("hunter2");
  }

  @Test
  void poolingKeyDoesNotDependOnTheRoundCount() throws IOException {
    assertThat(summarizeFile("fsync = on", "fault.count=1"))
        .isEqualTo(summarizeFile("fsync = on", "fault.count=2"))
        .isNotEqualTo(summarizeFile("fsync = on;wal_log_hints = on", "fault.count=2"));
  }

  private Map<String, String> summarizeFile(String content, String override) throws IOException {
    return inspectFile("a.conf", content, override)
        .nodes()
        .get("database-1")
        .summarizeConfiguration();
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
