package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.UsageException;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import redis.clients.jedis.Jedis;

@Tag("extended")
class RedisFilesTest {
  private static final String WITH_FILES = "database.configuration=team";

  /** The documented parameters in which a started server may differ from the user's own. */
  private static final String IDENTITY_PARAMETERS =
      "bind|port|dir|requirepass|(master|primary)auth|(replica|slave)-announce-(ip|port)|set-proc-title|proc-title-template";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldRunTheSameParametersAsADirectlyStartedServer(String type) throws Exception {
    writeFile("conf.d/site/10-fast.conf", "appendonly no\ninclude nested.conf\nsave 60 5");
    writeFile("conf.d/site/20-later.conf", "HZ '25'\nsave 70 6");
    writeFile("conf.d/site/nested.conf.unused", "hz 1");
    writeFile("nested.conf", "slave-priority 7");
    Files.createDirectory(directory.resolve("empty"));
    LocalConfiguration machine =
        writeConfiguration(
            """
        appendonly yes
        appendfsync "always"
        hz 11
        "repl-timeout" 33
        save 900 1
        client-output-buffer-limit replica 1mb 512kb 10
        client-output-buffer-limit pubsub 2mb 1mb 20
        notify-keyspace-events ""
        include conf.d/*/[0-9]?-*.conf
        include empty/*.conf
        min-slaves-max-lag 4
        """);
    Map<String, String> expected = queryDirectServer(type, machine);

    cluster.startConfiguredCluster(directory, directory.resolve("local.yaml"), type, WITH_FILES);

    Map<String, String> actual =
        new RedisConnector(cluster.getContext())
            .runQuery(
                NODE_1,
                RedisConnector.STATUS_TIMEOUT,
                jedis -> new TreeMap<>(jedis.configGet("*")));
    actual.keySet().removeIf(name -> name.matches(IDENTITY_PARAMETERS));
    expected.keySet().removeIf(name -> name.matches(IDENTITY_PARAMETERS));
    assertThat(actual)
        .containsExactlyInAnyOrderEntriesOf(expected)
        .containsEntry("appendonly", "no")
        .containsEntry("replica-priority", "7");
    TrialSettings settings = cluster.getContext().plan().settings();
    assertThat(settings.replication().ackPoint()).isEqualTo(AckPoint.RECEIVE);
    assertThat(Adapters.inspectConfiguration(settings, machine).origin())
        .isEqualTo("10-fast.conf, line 1: appendonly is no");
  }

  @Test
  void shouldRecordTheLinesThatRanWithoutSecrets() throws IOException {
    writeFile("included.conf", "SLAVEOF host 1\nhz 30");
    Map<String, ConfigurationObservation> nodes =
        inspectFile("include included.conf\nrequirepass one\nuser app on >one");

    assertThat(nodes.get(NODE_1).lines()).containsExactly("hz 30");
    assertThat(nodes.get("database-3").lines()).containsExactly("hz 30", "hz 99");
    assertThat(nodes.get(NODE_1).summarizeConfiguration())
        .containsEntry("configuration.overridden", "replicaof requirepass user")
        .isNotEqualTo(nodes.get("database-3").summarizeConfiguration());
    assertThat(
            inspectFile(
                "# comment\r\ninclude \"included.conf\"\r\nrequirepass two\r\nuser app on >two\r\n"))
        .isEqualTo(nodes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "redis | hunter2 | seed=1 | redis.conf, line 2: expected a name",
        "redis | apendonly hunter2 | seed=1 | redis.conf, line 2 is refused by the server",
        "valkey | apendonly hunter2 | seed=1 | redis.conf, line 2 is refused by the server",
        "redis | \"\\x6cogfile\" hunter2 | seed=1 | redis.conf, line 2: expected a name",
        "redis | rename-command config \"\" | failover.manager=sentinel | line 2: CONFIG is disabled",
        "redis | rename-command WAIT \"\" | seed=1 | line 2: WAIT is disabled",
        "redis | \uFEFFhz 5 | seed=1 | redis.conf, line 2: expected a name",
        "redis | '#\rappendfsync always' | replication.ack_point=fsync | by default: appendfsync is everysec",
        "redis | include redis.conf | seed=1 | nested more than 10 deep",
        "redis | include absent/*/*.conf | seed=1 | line 2: the included directory",
        "redis | cluster-enabled yes | seed=1 | redis.conf, line 2: cluster-enabled",
        "redis | hz 5 | database.settings.hz=many | database.settings.hz is refused by the server",
        "redis | appendfsync no | load.wait_for_fsync=true | line 2: appendfsync is no, so load.wait_for_fsync",
        "redis | appendfsync everysec | replication.ack_point=fsync | is fsync, but the servers run receive (redis.conf, line 2",
        "redis | appendonly no | replication.ack_point=fsync | line 2: appendonly is no"
      })
  void shouldRefuseALineByItsLocation(
      String type, String line, String override, String expectedMessage) throws IOException {
    LocalConfiguration machine = writeConfiguration("appendonly yes\n" + line);
    ServerCluster.resolveSettings(machine, type);

    assertThatThrownBy(() -> ServerCluster.resolveSettings(machine, type, WITH_FILES, override))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void shouldRequireTheSentinelsToKnowARenamedCommand() throws IOException {
    writeFile("redis.conf", "rename-command CONFIG hunter2");
    writeFile("sentinel.conf", "sentinel monitor shop 127.0.0.1 6379 1");
    writeFile("renamed.conf", "sentinel rename-command shop config hunter2");
    LocalConfiguration machine =
        LocalConfiguration.load(
            writeFile(
                "local.yaml",
                "configurations: {team: {server: redis.conf, failover_tool: [sentinel.conf, renamed.conf]}}"));
    String[] overrides = {WITH_FILES, "failover.manager=sentinel"};
    ServerCluster.resolveSettings(machine, "redis", overrides);

    writeFile("renamed.conf", "");

    assertThatThrownBy(() -> ServerCluster.resolveSettings(machine, "redis", overrides))
        .hasMessageContaining("redis.conf, line 1: CONFIG is disabled or renamed")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void shouldNameEveryRefusedSettingInOneError() throws IOException {
    Path file =
        writeFile(
            "trial.yaml",
            "database.type: redis\ndatabase.settings:\n  dir: data\n  maxmemory-policy: allkeys-lru\n  port: 1");

    assertThatThrownBy(() -> SettingsLoader.load(file, List.of(), 2))
        .hasMessageContainingAll("line 3: database.settings.dir", "line 5: database.settings.port")
        .hasMessageNotContaining("maxmemory-policy");
  }

  @Test
  void shouldRunTheOptionsAndVendorDefaultsOfASentinelFile() throws IOException {
    writeFile(
        "sentinel.conf",
        """
        port 26379
        sentinel monitor shop 127.0.0.1 6379 1
        sentinel auth-pass shop hunter2
        sentinel parallel-syncs shop 2
        sentinel notification-script shop /usr/bin/page
        """);
    LocalConfiguration machine =
        LocalConfiguration.load(
            writeFile("local.yaml", "configurations: {team: {failover_tool: sentinel.conf}}"));

    cluster.startConfiguredCluster(
        directory,
        directory.resolve("local.yaml"),
        "redis",
        WITH_FILES,
        "failover.manager=sentinel");

    Map<String, String> view =
        new RedisConnector(cluster.getContext())
            .runQuery(
                Sentinel.PROCESS_NAME,
                RedisConnector.STATUS_TIMEOUT,
                jedis -> jedis.sentinelMasters().get(0));
    assertThat(view)
        .containsEntry("parallel-syncs", "2")
        .containsEntry("down-after-milliseconds", "30000")
        .doesNotContainKey("notification-script");
    assertThat(cluster.getContext().plan().settings().failover().detectionTimeout()).hasSeconds(30);
    TrialSettings quicker =
        ServerCluster.resolveSettings(
            machine,
            "redis",
            WITH_FILES,
            "failover.manager=sentinel",
            "failover.detection_timeout=2s");
    assertThat(SentinelOptions.readOptions(quicker, machine).changes())
        .contains(
            SettingChange.createRequired("sentinel.conf:down-after-milliseconds", "30000", "2000"));
  }

  private Map<String, ConfigurationObservation> inspectFile(String text) throws IOException {
    LocalConfiguration machine = writeConfiguration(text);
    return Adapters.inspectConfiguration(
            ServerCluster.resolveSettings(machine, "redis", WITH_FILES), machine)
        .nodes();
  }

  private Map<String, String> queryDirectServer(String type, LocalConfiguration machine)
      throws Exception {
    int port =
        LoopbackPlans.createPlan(ServerCluster.resolveSettings(machine, type))
            .getProcess(NODE_1)
            .address()
            .port();
    Path log = directory.resolve("direct.log");
    Process server =
        new ProcessBuilder(
                ServerPrograms.findProgram(type, machine, type + "-server").toString(),
                "redis.conf",
                "--bind",
                "127.0.0.1",
                "--port",
                Integer.toString(port))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(log).contains("Ready to accept"));
      try (Jedis jedis = new Jedis("127.0.0.1", port)) {
        return new TreeMap<>(jedis.configGet("*"));
      }
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  private LocalConfiguration writeConfiguration(String text) throws IOException {
    writeFile("redis.conf", text);
    writeFile("node.conf", "hz 99");
    return LocalConfiguration.load(
        writeFile(
            "local.yaml",
            "configurations: {team: {server: redis.conf, nodes: {database-3: {server: node.conf}}}}"));
  }

  private Path writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text + "\n");
  }
}
