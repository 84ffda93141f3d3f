package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.testkit.LoadSession;
import org.lossmeter.adapters.testkit.OriginCheck;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.SettingsLoader;

@Tag("extended")
class RedisReplicationTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldKeepTheTermButNotThePrimaryRoleAfterARestart(String type) throws IOException {
    cluster.startCluster(directory, type);
    ClusterAdmin admin = cluster.getAdmin();
    assertThat(awaitReply(cluster.sendWrite(NODE_1, "replicated"))).isEqualTo("ACKNOWLEDGED");
    admin.fence(NODE_1, 3);
    admin.promote(NODE_1, 3, List.of(NODE_2), true);
    String processIdentity = admin.getStatus(NODE_1).processIdentity();

    cluster.killNode(NODE_1);
    cluster.startNode(NODE_1);

    NodeStatus status = admin.getStatus(NODE_1);
    assertThat(status.primary()).isFalse();
    assertThat(status.term()).isEqualTo(3);
    assertThat(status.received().term()).isEqualTo(3);
    assertThat(status.processIdentity()).isNotEqualTo(processIdentity);
    assertThatThrownBy(() -> admin.repoint(NODE_1, 2, NODE_2)).hasMessageContaining("conflicts");
  }

  /** {@code REPLICAOF} itself closes no idle connection. */
  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldCloseTheConnectionsOfTheEarlierOriginAtAReelection(String type) throws Exception {
    cluster.startCluster(directory, type, "replication.mode=async");

    assertThat(OriginCheck.checkReelection(cluster.getContext(), cluster.getAdmin())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldReportTheNewTermToAConnectionThatSurvivesAnotherToolsReelection(String type)
      throws Exception {
    cluster.startCluster(directory, type, "replication.mode=async");
    AdapterContext context =
        cluster.createAttachedContext(
            new DatabaseLogin("default", cluster.getContext().plan().token()),
            "replication.mode=async");
    RedisConnector connector = new RedisConnector(cluster.getContext());
    Endpoint source = context.plan().getProcess(NODE_2).address();
    try (ClusterObserver observer = Adapters.find(type).createClusterObserver(context)) {
      observer.initializeCluster();

      boolean stale =
          OriginCheck.checkReelection(
              context,
              observer,
              NODE_1,
              () ->
                  connector.runQuery(
                      NODE_1,
                      TIMEOUT,
                      jedis -> {
                        jedis.replicaof(source.host(), source.port());
                        return jedis.replicaofNoOne();
                      }));

      assertThat(stale).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldRankARestartedReplicaAboveOneThatLacksAWrite(String type) throws IOException {
    cluster.startCluster(directory, type);
    Position laggingPosition = cluster.getAdmin().fence(NODE_3, 2).received();
    assertThat(awaitReply(cluster.sendWrite(NODE_1, "replicated"))).isEqualTo("ACKNOWLEDGED");

    cluster.killNode(NODE_2);
    cluster.startNode(NODE_2);

    assertThat(cluster.getAdmin().fence(NODE_2, 2).received()).isGreaterThan(laggingPosition);
  }

  @Test
  void shouldNotAcknowledgeAVisibleWriteThatNoReplicaConfirmed() throws IOException {
    cluster.startCluster(directory, "redis");
    RecordingListener listener = sendUnreplicatedWrite();

    assertThat(cluster.readValues(NODE_1)).containsExactly("unreplicated");
    assertThat(awaitReply(listener)).as("the final read ends the connection").isEqualTo("closed");
  }

  @Test
  void shouldNotAcknowledgeAWriteWhosePrimaryIsDemotedDuringWait() throws IOException {
    cluster.startCluster(directory, "redis");
    RecordingListener listener = sendUnreplicatedWrite();

    cluster.getAdmin().fence(NODE_1, 2);

    assertThat(awaitReply(listener)).isEqualTo("UNANSWERED");
  }

  @Test
  void shouldRefuseToConfirmReplicationWithADisconnectedReplica() throws IOException {
    cluster.startCluster(directory, "redis");
    cluster.getAdmin().fence(NODE_3, 2);

    assertThatThrownBy(() -> cluster.getAdmin().confirmReplication(NODE_1))
        .isInstanceOf(IOException.class);
  }

  @Test
  void shouldReadEveryPageOfAListAndNoForeignKey() throws IOException {
    cluster.startCluster(directory, "redis", "database.settings.hz=17");
    RedisConnector connector = new RedisConnector(cluster.getContext());
    String[] values = IntStream.range(0, 10_000).mapToObj(Integer::toString).toArray(String[]::new);
    connector.runQuery(
        NODE_1, TIMEOUT, jedis -> jedis.rpush(connector.getKeyPrefix() + "hot", values));
    connector.runQuery(NODE_1, TIMEOUT, jedis -> jedis.rpush("orders", "foreign"));

    assertThat(cluster.readValues(NODE_1)).isEqualTo(List.of(values));
    assertThat(connector.queryInfo(NODE_1).getText("configured_hz")).isEqualTo("17");
  }

  @ParameterizedTest
  @CsvSource({
    "database.settings.loadmodule=module, loadmodule",
    "database.settings.dir=data, dir",
    "database.settings.slaveof=host 1, slaveof",
    "database.settings.hz=\"10\\nport 1\", only letters",
    "load.on_timeout=cancel, load.on_timeout",
    "'fault.steps={action: apply-stall, target: replicas}', apply-stall",
    "replication.fallback_timeout=10s, replication.fallback_timeout",
    "failover.apply_backlog=false, failover.apply_backlog"
  })
  void shouldRefuseASettingByName(String override, String expectedMessage) {
    assertThatThrownBy(
            () ->
                Adapters.validateSettings(
                    SettingsLoader.load(null, List.of("database.type=redis", override), 2)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldRestartAsPrimaryUntilItIsFenced(String type) throws IOException {
    cluster.startCluster(directory, type, "failover.restart_as_primary=true");

    cluster.killNode(NODE_1);
    cluster.startNode(NODE_1);
    assertThat(cluster.getAdmin().getStatus(NODE_1).primary()).isTrue();

    cluster.getAdmin().fence(NODE_1, 2);
    cluster.killNode(NODE_1);
    cluster.startNode(NODE_1);
    assertThat(cluster.getAdmin().getStatus(NODE_1).primary()).isFalse();
  }

  @Test
  void shouldNotReportALoadingMasterAsAReplica() throws IOException {
    cluster.startCluster(directory, "redis", "failover.manager=external");
    RedisConnector connector = new RedisConnector(cluster.getContext());
    List<List<String>> writes =
        IntStream.range(0, 60_000).mapToObj(index -> List.of("RPUSH", "key", "value")).toList();
    connector.runQuery(NODE_1, TIMEOUT, jedis -> RedisConnector.runPipeline(jedis, writes));
    cluster.killNode(NODE_1);

    // The server answers once per 1,024 commands, and needs over a minute for all.
    cluster.startProcess(NODE_1, "--key-load-delay", "1000");

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> cluster.getObserver().getStatus(NODE_1))
                    .hasMessageContaining("loading its data"));
  }

  @Test
  void shouldReadAPrimaryThatRefusesWritesWithoutReplicas() throws IOException {
    cluster.startCluster(directory, "redis", "database.settings.min-replicas-to-write=1");
    assertThat(awaitReply(cluster.sendWrite(NODE_1, "replicated"))).isEqualTo("ACKNOWLEDGED");
    cluster.killNode(NODE_2);
    cluster.killNode(NODE_3);

    assertThat(cluster.getAdmin().describeServer(NODE_1).settings())
        .containsEntry("min-replicas-to-write", "1");
    assertThat(cluster.readValues(NODE_1)).containsExactly("replicated");
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldAttachOnlyToServersThatMatchTheSettings(String type) throws IOException {
    cluster.startCluster(directory, type);
    RedisConnector connector = new RedisConnector(cluster.getContext());
    DatabaseLogin login = new DatabaseLogin("default", cluster.getContext().plan().token());
    ClusterObserver admin = cluster.attachCluster(login);
    assertThat(admin.describeServer(NODE_1).settings())
        .containsEntry("appendfsync", "always")
        .doesNotContainValue(ClusterObserver.UNKNOWN_VALUE)
        .isEqualTo(admin.describeServer(NODE_3).settings());

    cluster.assertAttachRefused("WRONGPASS", new DatabaseLogin("default", "wrong"));
    cluster.assertAttachRefused("ack_point must be fsync", login, "replication.ack_point=receive");
    connector.runQuery(NODE_3, TIMEOUT, jedis -> jedis.configSet("appendonly", "no"));
    cluster.assertAttachRefused("database-3 has appendonly=no", login);
    // The weakest node decides.
    cluster.attachCluster(login, "replication.ack_point=receive");
    connector.runQuery(NODE_2, TIMEOUT, jedis -> jedis.aclSetUser("default", "-config"));
    cluster.assertAttachRefused("database-2 has appendfsync=unknown", login);
  }

  @Test
  void shouldWaitForEveryReplicaThroughAnEndpoint() throws Exception {
    cluster.startCluster(directory, "redis");
    DatabaseLogin login = new DatabaseLogin("default", cluster.getContext().plan().token());
    cluster.killNode(NODE_3);
    try (LoadSession load =
        new LoadSession(
            cluster.createAttachedContext(
                login,
                "database.endpoint=" + NODE_1,
                "replication.mode=sync",
                "load.wait_for_fsync=true"))) {
      RecordingListener listener = load.sendWrite(NODE_2, "all");
      assertThat(awaitReply(cluster.sendWrite(NODE_1, "one"))).isEqualTo("ACKNOWLEDGED");
      assertThat(listener.getCalls()).isEmpty();
      cluster.startNode(NODE_3);
      cluster.getAdmin().repoint(NODE_3, 1, NODE_1);
      assertThat(awaitReply(listener)).isEqualTo("ACKNOWLEDGED");
    }
  }

  @Test
  void shouldRefuseToAttachToATlsPort() throws IOException {
    cluster.startCluster(directory, "redis");
    Path file = directory.resolve(NODE_3 + "-data/server/tls.pem");
    assumeThatCode(
            () ->
                ServerPrograms.runProgram(
                    List.of(
                        "sh",
                        "-c",
                        "redis-cli --help 2>&1 | grep -q -e --tls && openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout - >\"$0\"",
                        file.toString())))
        .doesNotThrowAnyException();
    Endpoint address = cluster.getContext().plan().getProcess(NODE_3).address();
    cluster.killNode(NODE_3);
    String options =
        "--port 0 --tls-auth-clients no --tls-cert-file tls.pem --tls-key-file tls.pem --tls-port ";
    cluster.startProcess(NODE_3, (options + address.port()).split(" ", -1));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.getLogFile(NODE_3)).content().contains("Ready to accept"));

    cluster.assertAttachRefused(
        "database-3 requires TLS",
        new DatabaseLogin("default", cluster.getContext().plan().token()));
  }

  private RecordingListener sendUnreplicatedWrite() throws IOException {
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    RecordingListener listener = cluster.sendWrite(NODE_1, "unreplicated");
    RedisConnector connector = new RedisConnector(cluster.getContext());
    await()
        .atMost(TIMEOUT)
        .until(() -> connector.queryInfo(NODE_1).getText("blocked_clients").equals("1"));
    return listener;
  }
}
