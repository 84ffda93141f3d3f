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
  @CsvSource({"min-slaves-to-write, min-replicas-to-write", "lua-time-limit, busy-reply-threshold"})
  void shouldReplaceAnotherSpellingOfAnOverride(String earlierName, String laterName) {
    List<String> overrides =
        List.of(
            "database.type=redis",
            "database.settings." + earlierName + "=1",
            "database.settings." + laterName + "=0");

    assertThat(SettingsLoader.load(null, overrides, 2).database().settings())
        .isEqualTo(Map.of(laterName, "0"));
  }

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
  void shouldAttributeAsyncModeToTheClients() throws IOException {
    LocalConfiguration machine = writeConfiguration("appendonly no");
    TrialSettings settings =
        ServerCluster.resolveSettings(machine, "redis", WITH_FILES, "replication.mode=async");

    assertThat(Adapters.inspectConfiguration(settings, machine).origin())
        .isEqualTo("the clients send no WAIT. For ack_point, redis.conf, line 1: appendonly is no");
  }

  @ParameterizedTest
  @ValueSource(strings = {"appendonly yes\nappendonly no", "hz 5"})
  void shouldRefuseToDamageAnAbsentLog(String content) throws IOException {
    LocalConfiguration machine = writeConfiguration(content);
    ServerCluster.resolveSettings(machine, "redis", WITH_FILES);
    TrialSettings settings =
        SettingsLoader.load(
            null, List.of("database.type=redis", WITH_FILES, "fault.type=damaged-log-tail"), 2);

    assertThatThrownBy(() -> Adapters.checkMachine(settings, machine))
        .hasMessageContainingAll("damaged-log-tail", "database-1 has appendonly no");
  }

  @Test
  void shouldRecordTheLinesThatRanWithoutSecrets() throws IOException {
    writeFile("included.conf", "SLAVEOF host 1\nhz 30");
    Map<String, ConfigurationObservation> nodes =
        inspectFile("include included.conf\nrequirepass one\nmasterauth one\nuser app on >one");

    assertThat(nodes.get(NODE_1).lines()).containsExactly("hz 30");
    assertThat(nodes.get("database-3").lines()).containsExactly("hz 30", "hz 99");
    assertThat(nodes.get(NODE_1).summarizeConfiguration())
        .containsEntry("configuration.overridden", "masterauth replicaof requirepass user")
        .isNotEqualTo(nodes.get("database-3").summarizeConfiguration());
    assertThat(
            inspectFile(
                "# comment\r\ninclude \"included.conf\"\r\nrequirepass two\r\nmasterauth \"two\"\r\nuser app on >two\r\n"))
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
        "redis | rename-command SUBSCRIBE \"\" | failover.manager=sentinel | line 2: SUBSCRIBE is disabled",
        "redis | rename-command PSYNC \"\" | seed=1 | line 2: PSYNC is disabled",
        "redis | rename-command RPUSH \"\" | seed=1 | line 2: RPUSH is disabled",
        "redis | rename-command FLUSHAL hunter2 | seed=1 | line 2 is refused by the server: No such command",
        "redis | rename-command \"\\x50SYNC\" hunter2 | seed=1 | line 2: rename-command takes the plain name",
        "redis | master-auth hunter2 | seed=1 | line 2: master-auth is unknown to lossmeter",
        "redis | cluster-enable hunter2 | seed=1 | line 2: cluster-enable is unknown to the installed server",
        "redis | rename-command replconf hunter2 | seed=1 | line 2: REPLCONF is disabled or renamed",
        "redis | rename-command PUBLISH \"\" | failover.manager=sentinel | line 2: PUBLISH is disabled",
        "redis | requirepass \"hunter2 | seed=1 | line 2: requirepass has unbalanced quotes",
        "valkey | masterauth hunter2's | seed=1 | line 2: masterauth has unbalanced quotes",
        "redis | dir /run/hunter2 | seed=1 | line 2: dir is on a tmpfs",
        "redis | requirepass hunter2 | seed=1 | masterauth of database-2 differs from requirepass of database-1",
        "redis | user default on nopass ~* +@all -@dangerous | seed=1 | its ACL rules deny",
        "valkey | user default on >hunter2 ~* +@all | seed=1 | its ACL rules deny",
        "valkey | primaryauth hunter2 | seed=1 | masterauth of database-2 differs",
        "redis | appendonly no # see /hunter2 | seed=1 | line 2: appendonly takes no path",
        "redis | rename-command WAIT \"\" | seed=1 | line 2: WAIT is disabled",
        "redis | \uFEFFhz 5 | seed=1 | redis.conf, line 2: expected a name",
        "redis | '#\rappendfsync always' | replication.ack_point=fsync | by default: appendfsync is everysec",
        "redis | include redis.conf | seed=1 | nested more than 10 deep",
        "redis | include absent/*/*.conf | seed=1 | line 2: the included directory",
        "redis | include https://app:hunter2@example.invalid/a.conf | seed=1 | line 2: the included directory",
        "redis | include https://app:hunter2@example.invalid | seed=1 | line 2: the included directory",
        "redis | include app:hunter2@example.invalid | seed=1 | cannot read the configuration file",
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
  void shouldAcceptAQuoteInAPasswordOfTheAclFile() throws IOException {
    writeFile("users.acl", "user default on >it's\"x ~* +@all");
    String lines = "aclfile " + directory.resolve("users.acl") + "\nmasterauth ";

    assertThat(inspectFile(lines + "\"it's\\\"x\"")).hasSize(3);
    assertThatThrownBy(() -> inspectFile(lines + "'it\\'s'"))
        .hasMessageContaining("deny that login");
  }

  @Test
  void shouldRequireTheSentinelsToKnowARenamedCommand() throws IOException {
    writeFile("redis.conf", "rename-command CONFIG hunter2");
    writeFile("sentinel.conf", "sentinel monitor shop 127.0.0.1 6379 1");
    writeFile("renamed.conf", "sentinel rename-command shop config hunter2");
    LocalConfiguration machine =
        loadConfiguration("server: redis.conf, failover_tool: [sentinel.conf, renamed.conf]");
    String[] overrides = {WITH_FILES, "failover.manager=sentinel"};
    ServerCluster.resolveSettings(machine, "redis", overrides);

    writeFile("renamed.conf", "");

    assertThatThrownBy(() -> ServerCluster.resolveSettings(machine, "redis", overrides))
        .hasMessageContaining("redis.conf, line 1: CONFIG is disabled or renamed")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "hz 5 | rename-command SENTINEL hunter2 | sentinel.conf, line 2: SENTINEL is disabled or renamed",
        "hz 5 | acllog-max-length 5 | sentinel.conf, line 2 is refused by the server",
        "hz 5 | requirepass hunter2;sentinel sentinel-pass hunter3 | cannot hold an election",
        "hz 5 | user default on nopass &* +@all -sentinel | cannot hold an election",
        "hz 5 | sentinel rename-command shop CONFIG hunter2 | sentinel.conf, line 2: CONFIG is disabled or renamed",
        "requirepass hunter2;masterauth hunter2;user monitor on >hunter2 &* +@all -config | sentinel auth-pass shop hunter2;sentinel auth-user shop monitor | no Sentinel can manage",
        "requirepass hunter2;masterauth hunter2 | sentinel auth-pass shop hunter3 | sentinel auth-pass differs"
      })
  void shouldRefuseSentinelsThatCannotUseTheServers(
      String serverLines, String sentinelLine, String expectedMessage) throws IOException {
    writeFile("redis.conf", serverLines.replace(';', '\n'));
    LocalConfiguration machine =
        loadConfiguration("server: redis.conf, failover_tool: sentinel.conf");
    String[] overrides = {WITH_FILES, "failover.manager=sentinel"};
    String monitorLine = "sentinel monitor shop 127.0.0.1 6379 1\n";
    writeFile("sentinel.conf", monitorLine + "sentinel auth-pass shop \"hunter2\"");
    ServerCluster.resolveSettings(machine, "redis", overrides);

    writeFile("sentinel.conf", monitorLine + sentinelLine.replace(';', '\n'));
    assertThatThrownBy(() -> ServerCluster.resolveSettings(machine, "redis", overrides))
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("hunter");
  }

  @Test
  void shouldEvaluateAnAclFileIfItCan() throws IOException {
    String text = "masteruser replica\nmasterauth 'a b'\naclfile " + directory.resolve("users.acl");
    assertThat(inspectFile(text)).hasSize(3);
    for (String commands : List.of("+psync +replconf", "+module.command")) {
      writeFile("users.acl", "user default off\nuser replica on nopass " + commands);
      assertThat(inspectFile(text)).hasSize(3);
    }

    writeFile("users.acl", "user replica on nopass +psync");

    assertThatThrownBy(() -> inspectFile(text)).hasMessageContaining("its ACL rules deny");
  }

  @Test
  void shouldDisableARenamedCommandThatTheTrialDoesNotSend() throws IOException {
    writeConfiguration("rename-command FLUSHALL hunter2\nrename-command CONFIG hunter3");
    cluster.startConfiguredCluster(directory, directory.resolve("local.yaml"), "redis", WITH_FILES);
    RedisConnector connector = new RedisConnector(cluster.getContext());

    assertThatThrownBy(
            () -> connector.runQuery(NODE_1, RedisConnector.STATUS_TIMEOUT, Jedis::flushAll))
        .hasMessageContaining("unknown command");
  }

  @Test
  void shouldRefuseAServerThatDoesNotRunALine() throws IOException {
    writeConfiguration("repl-timeout 33");
    cluster.startConfiguredCluster(directory, directory.resolve("local.yaml"), "redis", WITH_FILES);
    new RedisConnector(cluster.getContext())
        .runQuery(
            NODE_1, RedisConnector.STATUS_TIMEOUT, jedis -> jedis.configSet("repl-timeout", "34"));

    assertThatThrownBy(cluster.getObserver()::initializeCluster)
        .hasMessage("redis.conf, line 1: repl-timeout is 33, but database-1 runs 34");
  }

  @Test
  void shouldMonitorAnUnannouncedReplica() throws IOException {
    writeConfiguration("repl-diskless-sync-delay 0");
    writeFile("node.conf", "replica-announced no");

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
    assertThat(view).containsEntry("num-slaves", "2");
  }

  @Test
  void shouldRefuseCascadingReplication() throws IOException {
    LocalConfiguration machine = writeConfiguration("replicaof a.invalid 6379");
    writeFile("node.conf", "slaveof b.invalid 6379");

    assertThatThrownBy(() -> ServerCluster.resolveSettings(machine, "redis", WITH_FILES))
        .hasMessageContaining("cascading replication");
  }

  @Test
  void shouldRefuseACommandThatOnlyOneNodeLacks() throws IOException {
    LocalConfiguration machine = writeConfiguration("rename-command FLUSHALL \"\"");
    writeFile("node.conf", "rename-command DEBUG \"\"\nrename-command SET \"\"");

    assertThatThrownBy(() -> ServerCluster.resolveSettings(machine, "redis", WITH_FILES))
        .hasMessageContaining("node.conf, line 2: SET is disabled or renamed on only some nodes");
  }

  @Test
  void shouldGiveVendorDefaultsToANodeWithoutAFile() throws IOException {
    writeFile("primary.conf", "appendonly yes\nappendfsync always");
    LocalConfiguration machine = loadConfiguration("nodes: {database-1: {server: primary.conf}}");

    assertThat(ServerCluster.resolveSettings(machine, "redis", WITH_FILES).replication().ackPoint())
        .isEqualTo(AckPoint.RECEIVE);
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
        requirepass "hunter 2"
        acllog-max-len 128
        maxclients 777
        sentinel monitor shop 127.0.0.1 6379 1
        sentinel auth-pass shop hunter2
        sentinel parallel-syncs shop 2
        sentinel notification-script shop /usr/bin/page
        """);
    LocalConfiguration machine = loadConfiguration("failover_tool: sentinel.conf");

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
    assertThat(new RedisConnector(cluster.getContext()).queryInfo(Sentinel.PROCESS_NAME).fields())
        .containsEntry("maxclients", "777");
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
    return loadConfiguration("server: redis.conf, nodes: {database-3: {server: node.conf}}");
  }

  private LocalConfiguration loadConfiguration(String files) throws IOException {
    return LocalConfiguration.load(
        writeFile("local.yaml", "configurations: {team: {" + files + "}}"));
  }

  private Path writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text + "\n");
  }
}
