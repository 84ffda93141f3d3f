package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.OriginCheck;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.network.EventLoops;
import org.lossmeter.settings.ReplicationMode;

/** Attaches a second attempt to a cluster that the test started. */
@Tag("extended")
class AttachedMysqlTest {
  private static final String ACKNOWLEDGED = "ACKNOWLEDGED";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  private DatabaseLogin attachedLogin;
  private final EventLoopGroup eventLoops = EventLoops.createGroup(1, "test-attached");

  @AfterEach
  void stopEventLoops() {
    EventLoops.shutDownGroup(eventLoops);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void attemptUsesOnlyItsOwnTableAndSessions(String type, @TempDir Path directory)
      throws Exception {
    cluster.startCluster(
        directory, type, "replication.fallback_timeout=90s", "load.writes_per_commit=2");
    RecordingListener otherClient = cluster.sendWrite(NODE_1, "other");
    assertThat(awaitReply(otherClient)).isEqualTo(ACKNOWLEDGED);
    AdapterContext context = cluster.createAttachedContext(getLogin());
    DatabaseAdapter adapter = Adapters.find(type);
    try (ClusterObserver admin = adapter.createClusterObserver(context);
        WriteClient client = adapter.createWriteClient(context);
        RowReader reader = adapter.createRowReader(context)) {
      admin.initializeCluster();
      NodeStatus initialStatus = admin.getStatus(NODE_1);
      assertThatThrownBy(() -> admin.confirmReplication(NODE_1))
          .hasMessageContaining("_timeout is 90000");
      assertThatThrownBy(() -> connectAndSendRows(client, NODE_2, 1))
          .hasMessageContaining("not a primary");

      RecordingListener listener = connectAndSendRows(client, NODE_1, 3);
      await().atMost(TIMEOUT).until(() -> listener.getCalls().size() == 3);
      admin.prepareFinalRead(NODE_1, TIMEOUT);
      AtomicInteger rowCount = new AtomicInteger();
      reader.readState(
          NODE_1,
          () ->
              (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
                  rowCount.incrementAndGet());

      assertThat(listener.getCalls()).containsOnly(ACKNOWLEDGED);
      assertThat(rowCount).hasValue(3);
      assertThat(MysqlStatements.readLogValues(reader, NODE_1))
          .containsExactly("row-0", "row-1", "row-0");
      NodeStatus status = admin.getStatus(NODE_1);
      assertThat(status)
          .isEqualTo(
              NodeStatus.ofRole(
                      NODE_1, initialStatus.processIdentity(), true, status.applied().offset())
                  .withOriginTerm(initialStatus.originTerm()));
      assertThat(status.applied()).isGreaterThan(initialStatus.applied());
      await()
          .atMost(TIMEOUT)
          .until(() -> admin.getStatus(NODE_2).applied().equals(status.applied()));
      assertThat(countOtherLoadSessions(context)).isEqualTo("1");
    }
    try (WriteClient client = adapter.createWriteClient(cluster.getContext())) {
      checkReadOnlyNodeRejects(client);
    }
  }

  /** {@code read_only} closes no connection, so the rules must allow for a stale origin. */
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void demotionToAReplicaChangesTheOriginOfNewConnections(String type, @TempDir Path directory)
      throws Exception {
    cluster.startCluster(directory, type, "replication.mode=async");
    AdapterContext context = cluster.createAttachedContext(getLogin(), "replication.mode=async");
    String changeSource =
        type.equals("mysql")
            ? "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %d"
            : "CHANGE MASTER TO MASTER_HOST = '%s', MASTER_PORT = %d";
    Endpoint source = context.plan().getProcess(NODE_2).address();
    try (ClusterObserver observer = Adapters.find(type).createClusterObserver(context)) {
      observer.initializeCluster();

      boolean stale =
          OriginCheck.checkReelection(
              context,
              observer,
              NODE_1,
              () -> {
                executeStatements(
                    NODE_1,
                    "SET GLOBAL read_only = ON",
                    changeSource.formatted(source.host(), source.port()),
                    "START REPLICA",
                    "STOP REPLICA",
                    "RESET REPLICA ALL",
                    "SET GLOBAL read_only = OFF");
                return null;
              });

      assertThat(stale).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void setupAcceptsOnlyServersThatMatchTheSettings(String type, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, type);
    Flavor flavor = type.equals("mysql") ? new MysqlFlavor() : new MariadbFlavor();
    MysqlStatements.runWithRetries(() -> cluster.attachCluster(getLogin()));
    ClusterObserver admin = cluster.attachCluster(getLogin());
    assertThat(admin.describeServer(NODE_1).version()).matches("\\d+\\.\\d+\\..*");
    assertThat(admin.describeServer(NODE_1).settings())
        .containsEntry("sync_binlog", "1")
        .containsEntry(flavor.translateName("rpl_semi_sync_source_wait_no_replica"), "ON")
        .isEqualTo(admin.describeServer(NODE_2).settings());

    AdapterContext stated = cluster.createAttachedContext(getLogin(), "replication.mode=async");
    assertThat(
            Adapters.inspectConfiguration(stated.plan().settings(), stated.localConfiguration())
                .replication()
                .mode())
        .isEqualTo(ReplicationMode.SEMI_SYNC);
    cluster.assertAttachRefused("Access denied", new DatabaseLogin(NodeSchema.ADMIN_USER, "wrong"));
    assertThat(MysqlStatements.<Boolean>runQuery(cluster, NODE_1, MysqlDialect::hasServerHandshake))
        .isTrue();
    DatabaseLogin loadLogin = new MysqlToolAccess(flavor).getLoadLogin(cluster.getContext().plan());
    cluster.assertAttachRefused("privilege(s) for this operation", loadLogin);
    cluster.assertAttachRefused(
        "Access denied", new DatabaseLogin(NodeSchema.ADMIN_USER, loadLogin.password()));
    cluster.assertAttachRefused("_enabled is ON", getLogin(), "replication.mode=async");
    cluster.assertAttachRefused("sync_relay_log is 1", getLogin(), "replication.ack_point=receive");
    assertVariableRefused(
        NODE_1,
        flavor.translateName("rpl_semi_sync_source_wait_no_replica"),
        0,
        flavor.translateName("wait_no_replica is OFF"));
    assertVariableRefused(NODE_3, "sync_relay_log", 0, "sync_relay_log is 0");
    assertVariableRefused(NODE_3, "read_only", 0, "database-3 is a replica with read_only=OFF");
    if (flavor instanceof MariadbFlavor) {
      checkRequiredPrimaryKey("innodb_force_primary_key");
    } else {
      checkMysqlVariants();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void reportsOnlyASemiSyncFlagThatIsOffOnEveryNode(String type, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, type);
    Flavor flavor = type.equals("mysql") ? new MysqlFlavor() : new MariadbFlavor();
    String flag = flavor.translateName(ServerVariables.SOURCE_ENABLED);
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      executeStatements(
          node,
          "SET GLOBAL " + flag + " = OFF",
          "SET GLOBAL " + flavor.translateName(ServerVariables.WAIT_NO_REPLICA) + " = OFF");
    }
    executeStatements(NODE_2, "SET GLOBAL " + flag + " = ON");
    MysqlStatements.runWithRetries(this::attachAsyncCluster);
    assertThat(attachAsyncCluster().describeServer(NODE_1).settings()).doesNotContainKey(flag);

    executeStatements(NODE_2, "SET GLOBAL " + flag + " = OFF");
    ClusterObserver admin = attachAsyncCluster();
    Map<String, String> settings = admin.describeServer(NODE_1).settings();
    assertThat(settings)
        .containsEntry(flag, "OFF")
        .doesNotContainKey(flavor.translateName(ServerVariables.REPLICA_ENABLED));

    // A failover tool may enable the flag at a promotion, which is no change of the servers.
    executeStatements(NODE_2, "SET GLOBAL " + flag + " = ON");
    assertThat(admin.describeServer(NODE_2).settings()).isEqualTo(settings);
  }

  private ClusterObserver attachAsyncCluster() throws IOException {
    return cluster.attachCluster(getLogin(), "replication.mode=async");
  }

  private void checkRequiredPrimaryKey(String variable) throws IOException {
    executeStatements(
        NODE_1, "DROP TABLE lossmeter_0123456789abcdef", "SET GLOBAL " + variable + " = ON");
    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .untilAsserted(() -> cluster.attachCluster(getLogin()));
    executeStatements(
        NODE_1,
        "SELECT 1 FROM lossmeter_0123456789abcdef FORCE INDEX (PRIMARY)",
        "SET GLOBAL " + variable + " = OFF");
  }

  private void checkDocumentedPrivileges() throws IOException {
    DatabaseLogin login = new DatabaseLogin("limited", "example");
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      executeStatements(
          node,
          "SET sql_log_bin = 0",
          "CREATE USER limited IDENTIFIED BY 'example'",
          // The admin account lacks GRANT OPTION.
          "UPDATE mysql.user SET Create_priv = 'Y', Insert_priv = 'Y', Select_priv = 'Y', Repl_client_priv = 'Y' WHERE user = 'limited'",
          "FLUSH LOCAL PRIVILEGES");
    }
    AdapterContext context = cluster.createAttachedContext(login);
    assertThatThrownBy(
            () ->
                Adapters.inspectConfiguration(
                    context.plan().settings(), context.localConfiguration()))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("REPLICATION SLAVE");
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      executeStatements(
          node,
          "SET sql_log_bin = 0",
          "UPDATE mysql.user SET Repl_slave_priv = 'Y' WHERE user = 'limited'",
          "FLUSH LOCAL PRIVILEGES");
    }
    MysqlStatements.runWithRetries(() -> cluster.attachCluster(login));
  }

  private void checkMysqlVariants() throws IOException {
    checkDocumentedPrivileges();
    checkRequiredPrimaryKey("sql_require_primary_key");
    String version = cluster.getAdmin().describeServer(NODE_1).version();
    if (!version.startsWith("8.0.")) {
      executeStatements(
          NODE_1, "SET gtid_next = 'AUTOMATIC:admin'", "CREATE TABLE tagged (id INT)");
    }
    for (String node : List.of(NODE_3, NODE_2, NODE_1)) {
      executeStatements(node, "STOP REPLICA", "UNINSTALL PLUGIN rpl_semi_sync_replica");
      // The primary refuses until it has noticed that its replicas are gone.
      await()
          .atMost(TIMEOUT)
          .ignoreException(IOException.class)
          .untilAsserted(
              () ->
                  executeStatements(
                      node, "FLUSH LOCAL BINARY LOGS", "UNINSTALL PLUGIN rpl_semi_sync_source"));
    }
    executeStatements(NODE_2, "START REPLICA");
    executeStatements(NODE_3, "START REPLICA");

    cluster.assertAttachRefused("is not loaded", getLogin());
    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .untilAsserted(
            () ->
                cluster
                    .attachCluster(getLogin(), "replication.mode=async")
                    .prepareFinalRead(NODE_1, TIMEOUT));

    if (version.startsWith("8.")) {
      checkOlderPlugins();
    }

    executeStatements(NODE_1, "SET GLOBAL require_secure_transport = ON");
    cluster.assertAttachRefused("insecure transport", getLogin(), "replication.mode=async");
  }

  /** MySQL 9.6 no longer ships them. */
  private void checkOlderPlugins() throws IOException {
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      executeStatements(
          node,
          "SET sql_log_bin = 0",
          "INSTALL PLUGIN rpl_semi_sync_master SONAME 'semisync_master.so'",
          "INSTALL PLUGIN rpl_semi_sync_slave SONAME 'semisync_slave.so'",
          "SET GLOBAL rpl_semi_sync_master_enabled = 1, GLOBAL rpl_semi_sync_slave_enabled = 1");
    }
    executeStatements(NODE_2, "STOP REPLICA", "START REPLICA");
    executeStatements(NODE_3, "STOP REPLICA", "START REPLICA");

    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .untilAsserted(() -> cluster.attachCluster(getLogin(), "replication.fallback_timeout=10s"));
    cluster.assertAttachRefused("rpl_semi_sync_master_timeout is 10000", getLogin());
  }

  /** Sets a variable to {@code value}, 0 or 1, and afterwards to the other of the two. */
  private void assertVariableRefused(String node, String name, int value, String expectedMessage)
      throws IOException {
    executeStatements(node, "SET GLOBAL " + name + " = " + value);
    cluster.assertAttachRefused(expectedMessage, getLogin());
    executeStatements(node, "SET GLOBAL " + name + " = " + (1 - value));
  }

  private void checkReadOnlyNodeRejects(WriteClient client) throws Exception {
    RecordingListener listener = new RecordingListener();
    WriteConnection connection = openConnection(client, NODE_1, listener);
    executeStatements(NODE_1, "SET GLOBAL read_only = ON");
    sendRows(connection, 2);

    await()
        .atMost(TIMEOUT)
        .until(listener::getCalls, List.of("REJECTED", "REJECTED", "closed")::equals);
  }

  private RecordingListener connectAndSendRows(WriteClient client, String node, int rowCount)
      throws Exception {
    RecordingListener listener = new RecordingListener();
    sendRows(openConnection(client, node, listener), rowCount);
    return listener;
  }

  private WriteConnection openConnection(WriteClient client, String node, WriteListener listener)
      throws Exception {
    return eventLoops.submit(() -> client.connect(node, eventLoops.next(), listener)).get().get();
  }

  private void sendRows(WriteConnection connection, int rowCount) {
    eventLoops.execute(
        () -> {
          for (int index = 0; index < rowCount; index++) {
            // One statement never repeats an identity, but the third row repeats the first.
            byte[] bytes = ("row-" + index % 2).getBytes(UTF_8);
            connection.send(bytes, bytes.length, bytes, bytes.length);
          }
          connection.flush();
        });
  }

  private static String countOtherLoadSessions(AdapterContext context) throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forAdmin(context))) {
      return pool.runQuery(
          NODE_1,
          TIMEOUT,
          session ->
              session.queryText(
                  "SELECT COUNT(*) FROM information_schema.processlist WHERE user = ?",
                  NodeSchema.LOAD_USER));
    }
  }

  private DatabaseLogin getLogin() throws IOException {
    if (attachedLogin == null) {
      attachedLogin = MysqlStatements.getLogin(cluster);
    }
    return attachedLogin;
  }

  private void executeStatements(String node, String... statements) throws IOException {
    MysqlStatements.executeStatements(cluster, node, statements);
  }
}
